package peers;

import java.io.IOException;
import java.io.OutputStream;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * The peers' own code for one run of a job, written for speed rather than in their usual idiom: it
 * works on bytes, combines in a hash table, and shuffles one array for each pair of map and reduce.
 *
 * @param bounds the first key of each reduce after the first, in a job that sorts
 */
record Tasks(Job job, String output, byte[][] bounds) implements Serializable {
  static final int LANES = 4;
  private static final int KMER_BASES = 21;
  private static final int KMER_STEP = 8;
  private static final int POSITION_DIGITS = 9;
  private static final int SAMPLED_SPLITS = 8;
  private static final int SAMPLE_BYTES = 256 << 10;

  /** Samples the heads of a few splits, as TeraSort does, where `sortByKey` would read all input twice. */
  static Tasks plan(FileSystem fs, Job job, List<String> splits, Path output) throws Exception {
    byte[][] bounds = new byte[job.counts() ? 0 : Math.max(job.reduces() - 1, 0)][];
    Tasks tasks = new Tasks(job, output.toString(), bounds);
    if (bounds.length > 0) {
      byte[][] heads = new byte[Math.min(SAMPLED_SPLITS, splits.size())][];
      Bench.loop(heads.length, heads.length,
          (t, i) -> heads[i] = tasks.map(job.read(fs, splits.get(i * splits.size() / heads.length), SAMPLE_BYTES)));
      byte[] sample = Lines.join(List.of(heads));
      List<Lines.Line> lines = Lines.sorted(sample);
      Arrays.setAll(bounds, i -> {
        Lines.Line line = lines.get((i + 1) * lines.size() / job.reduces());
        return Arrays.copyOfRange(sample, line.start(), line.keyEnd());
      });
    }
    return tasks;
  }

  /** The map and the combine. */
  byte[] map(byte[] text) {
    return switch (job.kind()) {
      case WORDS -> words(text);
      case KMERS -> kmers(text);
      case SORT -> positions(text);
      case RECORDS, SCATTER -> text;
    };
  }

  private static byte[] words(byte[] text) {
    Counts counts = new Counts(text);
    for (int start = 0, i = 0; i < text.length; i++) {
      if (text[i] == ' ' || text[i] == '\n') {
        counts.add(start, i, 1);
        start = i + 1;
      }
    }
    return counts.lines();
  }

  private static byte[] kmers(byte[] text) {
    Counts counts = new Counts(text);
    for (int read = 0; read < text.length; ) {
      int bases = Lines.next(text, read);
      int plus = Lines.next(text, bases);
      for (int start = bases; start + KMER_BASES < plus; start += KMER_STEP) {
        counts.add(start, start + KMER_BASES, 1);
      }
      read = Lines.next(text, Lines.next(text, plus));
    }
    return counts.lines();
  }

  private static byte[] positions(byte[] text) {
    Lines.Buffer out = new Lines.Buffer(text.length + text.length / 8);
    for (int start = 0, end; start < text.length; start = end) {
      int chromosome = Lines.field(text, start, 2);
      int position = Lines.field(text, chromosome, 1);
      int rest = Lines.field(text, position, 1);
      end = Lines.next(text, rest);
      out.write(text, chromosome, position - 1 - chromosome);
      out.write(':');
      for (int digits = rest - 1 - position; digits < POSITION_DIGITS; digits++) {
        out.write('0');
      }
      out.write(text, position, rest - position);
      out.write(text, start, end - start);
    }
    return out.finish();
  }

  /** Deals lines out to the reduces, or in a scatter job to the lanes. */
  byte[][] deal(byte[] text) {
    Lines.Buffer[] hands = new Lines.Buffer[job.reduces() == 0 ? LANES : job.reduces()];
    Arrays.setAll(hands, i -> new Lines.Buffer(text.length / hands.length * 5 / 4));
    for (int start = 0, end; start < text.length; start = end) {
      int keyEnd = Lines.find(text, '\t', start, text.length);
      end = Lines.next(text, keyEnd);
      int hand = switch (job.kind()) {
        // The high bits, for the low ones choose the slot in the reduce's table.
        case WORDS, KMERS -> (int) ((long) Counts.hash(text, start, keyEnd) * hands.length >> 31);
        case SORT, RECORDS -> range(text, start, keyEnd);
        case SCATTER -> (int) (Lines.number(text, keyEnd + 1) % LANES);
      };
      hands[hand].write(text, start, end - start);
    }
    return Arrays.stream(hands).map(Lines.Buffer::finish).toArray(byte[][]::new);
  }

  private int range(byte[] text, int start, int keyEnd) {
    int low = 0;
    for (int high = bounds.length; low < high; ) {
      int middle = (low + high) / 2;
      if (Arrays.compareUnsigned(text, start, keyEnd, bounds[middle], 0, bounds[middle].length) < 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  byte[] reduce(byte[] text) {
    if (!job.counts()) {
      return Lines.sort(text);
    }
    Counts counts = new Counts(text);
    for (int start = 0, keyEnd; start < text.length; start = Lines.next(text, keyEnd)) {
      keyEnd = Lines.find(text, '\t', start, text.length);
      counts.add(start, keyEnd, Lines.number(text, keyEnd + 1));
    }
    return Lines.sort(counts.lines());
  }

  /** Goes straight into the job's unpublished folder. An output committer would only add calls. */
  void writePart(FileSystem fs, int task, byte[] text) throws IOException {
    Bench.write(fs, new Path(output, String.format("part-%05d", task)), text);
  }

  /** The lanes are all opened before any is closed, so that their pipelines overlap. */
  void writeLanes(FileSystem fs, int task, byte[][] lanes) throws IOException {
    Path folder = new Path(output, "task-" + task);
    OutputStream[] drafts = new OutputStream[LANES];
    for (int lane = 0; lane < LANES; lane++) {
      drafts[lane] = fs.create(new Path(folder, "draft-" + lane));
      drafts[lane].write(lanes[lane]);
    }
    for (int lane = 0; lane < LANES; lane++) {
      drafts[lane].close();
      Bench.check(fs.rename(new Path(folder, "draft-" + lane), new Path(folder, "lane-" + lane)), "rename");
    }
  }
}
