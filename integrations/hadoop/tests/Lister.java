import java.io.IOException;
import java.net.URI;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import pactfs.spark.MountFileSystem;

/** Lists a folder a number of times, and prints for each how many names it found, or how it failed. */
class Lister {
  public static void main(String[] arguments) throws IOException {
    MountFileSystem files = new MountFileSystem();
    files.initialize(URI.create("file:///"), new Configuration());
    for (int left = Integer.parseInt(arguments[1]); left > 0; left--) {
      try {
        System.out.println(files.listStatus(new Path(arguments[0])).length);
      } catch (IOException error) {
        System.out.println(error.getClass().getSimpleName());
      }
    }
  }
}
