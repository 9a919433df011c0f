package peers;

import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * The writes and reads of `pactfs bench stream`. A request is the MiB that each of 8 clients writes
 * and reads back. As there, what is read is compared while the clock runs.
 */
public final class Stream {
  private static final int CLIENTS = 8;
  private static final int MIB = 1 << 20;

  public static void main(String[] args) throws Exception {
    FileSystem[] fs = Bench.clients(CLIENTS);
    Bench.serve(words -> {
      int mibEach = Integer.parseInt(words[0]);
      // Every MiB is a different window on this.
      byte[] noise = new byte[MIB + CLIENTS * mibEach];
      new SplittableRandom().nextBytes(noise);
      Path root = Bench.fresh("stream");
      double write = Bench.loop(CLIENTS, CLIENTS, (t, i) -> {
        try (OutputStream out = fs[i].create(new Path(root, "f" + i))) {
          for (int start = i * mibEach; start < (i + 1) * mibEach; start++) {
            out.write(noise, start, MIB);
          }
        }
      });
      double read = Bench.loop(CLIENTS, CLIENTS, (t, i) -> {
        byte[] buffer = new byte[MIB];
        try (InputStream in = fs[i].open(new Path(root, "f" + i))) {
          for (int start = i * mibEach; start < (i + 1) * mibEach; start++) {
            Bench.check(Arrays.equals(buffer, 0, in.readNBytes(buffer, 0, MIB), noise, start, start + MIB), "reads back right");
          }
          Bench.check(in.read() < 0, "the file ends");
        }
      });
      fs[0].delete(root, true);
      double megabytes = (double) CLIENTS * mibEach * MIB / 1e6;
      return "write_mb_s=" + megabytes / write + " read_mb_s=" + megabytes / read;
    });
  }
}
