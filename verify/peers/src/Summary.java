package peers;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** What a job's output holds, in a form that does not depend on how it is cut into parts. */
final class Summary {
  private Summary() {}

  /** The same for the same lines in any order. */
  record Digest(long lines, long sum) {
    static Digest of(byte[] text) {
      long lines = 0;
      long sum = 0;
      for (int start = 0, end; start < text.length; start = end, lines++) {
        end = Lines.next(text, start);
        CRC32 high = new CRC32();
        CRC32C low = new CRC32C();
        high.update(text, start, end - start);
        low.update(text, start, end - start);
        sum += high.getValue() << 32 | low.getValue();
      }
      return new Digest(lines, sum);
    }

    Digest plus(Digest other) {
      return new Digest(lines + other.lines, sum + other.sum);
    }
  }

  /** A digest for each lane's name, or else one for "part". Fails if lines are out of order. */
  static Map<String, Digest> of(FileSystem fs, Path output, Job job) throws Exception {
    boolean lanes = job.kind() == Job.Kind.SCATTER;
    Path[] files = Arrays.stream(fs.globStatus(new Path(output, lanes ? "task-*/*" : "part-*")))
        .map(file -> file.getPath()).sorted().toArray(Path[]::new);
    Bench.check(!lanes || files.length == job.maps() * Tasks.LANES, "each task has all its lanes");
    Digest[] digests = new Digest[files.length];
    byte[][][] ends = new byte[files.length][][];
    Bench.loop(8, files.length, (t, i) -> {
      byte[] text = Bench.read(fs, files[i]);
      digests[i] = Digest.of(text);
      ends[i] = lanes ? new byte[0][] : firstAndLastKey(text);
    });
    List<byte[]> keys = new ArrayList<>();
    Map<String, Digest> summary = new TreeMap<>();
    for (int i = 0; i < files.length; i++) {
      summary.merge(lanes ? files[i].getName() : "part", digests[i], Digest::plus);
      keys.addAll(List.of(ends[i]));
    }
    for (int i = 1; i < keys.size() && !job.counts(); i++) {
      Bench.check(Arrays.compareUnsigned(keys.get(i - 1), keys.get(i)) <= 0, "the parts are in order");
    }
    return summary;
  }

  private static byte[][] firstAndLastKey(byte[] text) {
    byte[] first = null;
    byte[] last = null;
    for (int start = 0; start < text.length; start = Lines.next(text, start)) {
      byte[] key = Arrays.copyOfRange(text, start, Lines.find(text, '\t', start, text.length));
      Bench.check(last == null || Arrays.compareUnsigned(last, key) <= 0, "the keys are in order");
      first = first == null ? key : first;
      last = key;
    }
    return first == null ? new byte[0][] : new byte[][] {first, last};
  }
}
