package org.apache.iceberg.rest;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.catalog.*;
import org.apache.iceberg.exceptions.*;
import org.apache.iceberg.rest.requests.*;
import org.apache.iceberg.rest.responses.*;

/** Iceberg's own REST handlers. Arguments: a port, and a catalog's properties as KEY=VALUE. */
public class RestCatalog {
  private static Catalog catalog;
  private static SupportsNamespaces namespaces;

  public static void main(String[] arguments) throws IOException {
    var pairs = Arrays.stream(arguments).skip(1).map(it -> it.split("=", 2));
    var properties = pairs.collect(Collectors.toMap(it -> it[0], it -> it[1]));
    catalog = CatalogUtil.buildIcebergCatalog("lake", properties, new Configuration());
    namespaces = (SupportsNamespaces) catalog;
    var address = new InetSocketAddress("127.0.0.1", Integer.parseInt(arguments[0]));
    var server = HttpServer.create(address, 0);
    server.setExecutor(Executors.newFixedThreadPool(8));
    server.createContext("/v1/", RestCatalog::handle);
    server.start();
  }

  private static void handle(HttpExchange call) throws IOException {
    Object reply;
    int status = 200;
    try {
      reply = answer(call);
    } catch (RuntimeException error) {
      status = statusOf(error);
      reply =
          ErrorResponse.builder()
              .responseCode(status)
              .withType(error.getClass().getSimpleName())
              .withMessage(String.valueOf(error.getMessage()))
              .build();
    }
    if (reply == null || call.getRequestMethod().equals("HEAD")) {
      call.sendResponseHeaders(status == 200 ? 204 : status, -1);
    } else {
      byte[] json = RESTObjectMapper.mapper().writeValueAsBytes(reply);
      call.getResponseHeaders().add("Content-Type", "application/json");
      call.sendResponseHeaders(status, json.length);
      call.getResponseBody().write(json);
    }
    call.close();
  }

  /** Has the routes for namespaces and tables. Reports of metrics are ignored. */
  private static Object answer(HttpExchange call) throws IOException {
    String[] route = call.getRequestURI().getPath().substring("/v1/".length()).split("/");
    boolean isPost = call.getRequestMethod().equals("POST");
    if (route[0].equals("config")) {
      return ConfigResponse.builder().build();
    }
    if (route[0].equals("tables")) {
      CatalogHandlers.renameTable(catalog, body(call, RenameTableRequest.class));
      return null;
    }
    if (route.length == 1) {
      return isPost
          ? CatalogHandlers.createNamespace(namespaces, body(call, CreateNamespaceRequest.class))
          : CatalogHandlers.listNamespaces(namespaces, parentOf(call));
    }
    var namespace = Namespace.of(route[1]);
    if (route.length == 2) {
      return CatalogHandlers.loadNamespace(namespaces, namespace);
    }
    if (route[2].equals("views")) {
      throw new NoSuchTableException("there are no views");
    }
    if (route[2].equals("register")) {
      var request = body(call, RegisterTableRequest.class);
      return CatalogHandlers.registerTable(catalog, namespace, request);
    }
    if (route.length == 3) {
      return isPost
          ? create(namespace, body(call, CreateTableRequest.class))
          : CatalogHandlers.listTables(catalog, namespace);
    }
    var table = TableIdentifier.of(namespace, route[3]);
    if (route.length > 4) {
      return null;
    }
    if (call.getRequestMethod().equals("DELETE")) {
      CatalogHandlers.dropTable(catalog, table);
      return null;
    }
    return isPost
        ? CatalogHandlers.updateTable(catalog, table, body(call, UpdateTableRequest.class))
        : CatalogHandlers.loadTable(catalog, table);
  }

  private static Object create(Namespace namespace, CreateTableRequest request) {
    return request.stageCreate()
        ? CatalogHandlers.stageTableCreate(catalog, namespace, request)
        : CatalogHandlers.createTable(catalog, namespace, request);
  }

  private static Namespace parentOf(HttpExchange call) {
    String query = String.valueOf(call.getRequestURI().getQuery());
    var parent = Pattern.compile("parent=([^&]+)").matcher(query);
    return parent.find() ? Namespace.of(parent.group(1)) : Namespace.empty();
  }

  private static <T> T body(HttpExchange call, Class<T> type) throws IOException {
    return RESTObjectMapper.mapper().readValue(call.getRequestBody(), type);
  }

  private static int statusOf(RuntimeException error) {
    if (error instanceof NoSuchTableException || error instanceof NoSuchNamespaceException) {
      return 404;
    }
    if (error instanceof CommitFailedException || error instanceof AlreadyExistsException) {
      return 409;
    }
    return error instanceof IllegalArgumentException || error instanceof ValidationException
        ? 400
        : 500;
  }
}
