import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.apache.hadoop.hive.conf.HiveConf;
import org.apache.hadoop.hive.metastore.HiveMetaStore;
import org.apache.hadoop.hive.metastore.api.ThriftHiveMetastore;
import org.apache.hadoop.hive.metastore.txn.TxnDbUtil;
import org.apache.thrift.server.TThreadPoolServer;
import org.apache.thrift.transport.TServerSocket;

/** Hive's metastore with its tables for locks, on a loopback port. Its own main takes every address. */
public class Metastore {
  public static void main(String[] arguments) throws Exception {
    var conf = new HiveConf();
    TxnDbUtil.prepDb(conf);
    var handler = HiveMetaStore.newRetryingHMSHandler("tests", conf, false);
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[0]));
    var settings = new TThreadPoolServer.Args(new TServerSocket(address));
    new TThreadPoolServer(settings.processor(new ThriftHiveMetastore.Processor<>(handler))).serve();
  }
}
