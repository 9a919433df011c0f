package peers;

import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** One job, and how its input is cut into splits of whole records. */
record Job(String name, Kind kind, int splitBytes, int maps, int reduces) implements Serializable {
  /** Those of the night that HDFS can run, and the job of `pactfs bench sort`. */
  enum Kind { WORDS, KMERS, SORT, SCATTER, RECORDS }

  /** Enough beyond a split's end to find the next record. */
  private static final int OVERLAP_BYTES = 2048;

  boolean counts() {
    return kind == Kind.WORDS || kind == Kind.KMERS;
  }

  Path input() {
    return new Path("/input/" + name);
  }

  /** Each is named "OFFSET FILE". */
  List<String> splits(FileSystem fs) throws IOException {
    List<String> splits = new ArrayList<>();
    for (FileStatus file : fs.listStatus(input())) {
      for (long offset = 0; offset < file.getLen(); offset += splitBytes) {
        splits.add(offset + " " + file.getPath());
      }
    }
    Bench.check(splits.size() == maps, "as many maps as pactfs has");
    return splits;
  }

  byte[] read(FileSystem fs, String split) throws IOException {
    return read(fs, split, splitBytes);
  }

  /** The records that start after the split's offset, and at most `bytes` after it. */
  byte[] read(FileSystem fs, String split, int bytes) throws IOException {
    String[] words = split.split(" ");
    long offset = Long.parseLong(words[0]);
    byte[] text = new byte[bytes + OVERLAP_BYTES];
    int length;
    try (FSDataInputStream in = fs.open(new Path(words[1]))) {
      in.seek(offset);
      length = in.readNBytes(text, 0, text.length);
    }
    text = length < text.length ? Arrays.copyOf(text, length) : text;
    return Arrays.copyOfRange(text, offset == 0 ? 0 : recordAfter(text, 0), recordAfter(text, bytes));
  }

  private int recordAfter(byte[] text, int position) {
    int start = Lines.next(text, position);
    while (kind == Kind.KMERS && start < text.length && !startsRead(text, start)) {
      start = Lines.next(text, start);
    }
    return start;
  }

  /** A line of qualities may begin with `@` too, but then no `+` comes two lines later. */
  private static boolean startsRead(byte[] text, int start) {
    int third = Lines.next(text, Lines.next(text, start));
    return text[start] == '@' && third < text.length && text[third] == '+';
  }
}
