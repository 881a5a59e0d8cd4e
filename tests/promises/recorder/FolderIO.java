import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.iceberg.io.*;

/**
 * Lets Iceberg use the sandbox store's folder. A file that Iceberg deletes goes to an attic, where
 * the store does not serve it, and where only a reader with `reads-attic` still finds it.
 */
public class FolderIO implements FileIO {
  private Map<String, String> properties;

  @Override
  public void initialize(Map<String, String> properties) {
    this.properties = Map.copyOf(properties);
  }

  @Override
  public InputFile newInputFile(String location) {
    Path file = in("store", location);
    if (properties.containsKey("reads-attic") && Files.notExists(file)) {
      file = in("attic", location);
    }
    return new Input(location, org.apache.iceberg.Files.localInput(file.toFile()));
  }

  @Override
  public OutputFile newOutputFile(String location) {
    var file = in("store", location).toFile();
    // Iceberg fails if two threads make the folder at once.
    file.getParentFile().mkdirs();
    return new Output(location, org.apache.iceberg.Files.localOutput(file));
  }

  @Override
  public void deleteFile(String location) {
    try {
      Files.createDirectories(in("attic", location).getParent());
      if (Files.exists(in("store", location))) {
        Files.move(in("store", location), in("attic", location));
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private Path in(String part, String location) {
    return Path.of(properties.get("folder"), part, location.substring("s3://".length()));
  }

  private record Input(String location, InputFile file) implements InputFile {
    public long getLength() {
      return file.getLength();
    }

    public SeekableInputStream newStream() {
      return file.newStream();
    }

    public boolean exists() {
      return file.exists();
    }
  }

  private record Output(String location, OutputFile file) implements OutputFile {
    public PositionOutputStream create() {
      return file.create();
    }

    public PositionOutputStream createOrOverwrite() {
      return file.createOrOverwrite();
    }

    public InputFile toInputFile() {
      return new Input(location, file.toInputFile());
    }
  }
}
