package peers;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.stream.IntStream;
import org.apache.hadoop.crypto.CryptoProtocolVersion;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.io.EnumSetWritable;

/** The work of `pactfs bench meta`. A request is a number of files. The worse layout counts. */
public final class Meta {
  private static final int CALLERS = 512;
  private static final int STATS_PER_FILE = 5;

  private record Rates(double create, double stat, double rename) {}

  public static void main(String[] args) throws Exception {
    FileSystem[] fs = Bench.clients(32);
    Bench.serve(words -> {
      int files = Integer.parseInt(words[0]);
      Rates hot = run(fs, files, 1);
      Rates spread = run(fs, files, CALLERS);
      return "create_per_s=" + Math.min(hot.create, spread.create) + " stat_per_s=" + Math.min(hot.stat, spread.stat)
          + " rename_per_s=" + Math.min(hot.rename, spread.rename);
    });
  }

  private static Rates run(FileSystem[] fs, int files, int folders) throws Exception {
    Path root = Bench.fresh("meta");
    Bench.loop(CALLERS, folders, (t, i) -> fs[t % fs.length].mkdirs(new Path(root, "d" + i)));
    Path[] from = new Path[files];
    Path[] to = new Path[files];
    Arrays.setAll(from, i -> new Path(root, "d" + i % folders + "/a" + i));
    Arrays.setAll(to, i -> new Path(root, "d" + i % folders + "/b" + i));

    double create = Bench.loop(CALLERS, files, (t, i) -> create(fs[t % fs.length], from[i].toString()));
    double stat = Bench.loop(CALLERS, STATS_PER_FILE * files,
        (t, i) -> Bench.check(fs[t % fs.length].getFileStatus(from[i % files]).isFile(), "stat"));
    double rename = Bench.loop(CALLERS, files, (t, i) -> Bench.check(fs[t % fs.length].rename(from[i], to[i]), "rename"));

    Bench.loop(fs.length, folders, (t, folder) -> {
      var found = Arrays.stream(fs[t].listStatus(new Path(root, "d" + folder))).map(file -> file.getPath().getName());
      var expected = IntStream.iterate(folder, i -> i < files, i -> i + folders).mapToObj(i -> "b" + i);
      Bench.check(found.sorted().toList().equals(expected.sorted().toList()), "the folder has the right names");
    });
    fs[0].delete(root, true);
    return new Rates(files / create, STATS_PER_FILE * files / stat, files / rename);
  }

  /**
   * The two calls that create().close() sends. That API also starts a thread for each file, and
   * would measure how fast this one JVM starts threads, not the NameNode.
   */
  private static void create(FileSystem fs, String path) throws Exception {
    DFSClient client = ((DistributedFileSystem) fs).getClient();
    long id = client.getNamenode().create(path, FsPermission.getFileDefault(), client.getClientName(),
        new EnumSetWritable<>(EnumSet.of(CreateFlag.CREATE)), true, (short) 3, 1 << 20,
        CryptoProtocolVersion.supported(), null, null).getFileId();
    Bench.check(client.getNamenode().complete(path, client.getClientName(), null, id), "complete");
  }
}
