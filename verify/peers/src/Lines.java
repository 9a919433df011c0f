package peers;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Lines in a byte array, never decoded. A line's key is what comes before its first tab. */
final class Lines {
  private Lines() {}

  /** The first 16 bytes of the key are held as numbers, so that a sort seldom touches the text. */
  record Line(long high, long low, int start, int keyEnd, int end) {}

  /** Where the byte is next found, or `to`. */
  static int find(byte[] text, char wanted, int from, int to) {
    while (from < to && text[from] != wanted) {
      from++;
    }
    return from;
  }

  /** The start of the line after the one that holds `from`. */
  static int next(byte[] text, int from) {
    return Math.min(find(text, '\n', from, text.length) + 1, text.length);
  }

  /** The start of a later field of the line that starts at `from`. */
  static int field(byte[] text, int from, int index) {
    for (int i = 0; i < index; i++) {
      from = find(text, '\t', from, text.length) + 1;
    }
    return from;
  }

  static long number(byte[] text, int from) {
    long number = 0;
    while (text[from] >= '0') {
      number = number * 10 + text[from++] - '0';
    }
    return number;
  }

  static List<Line> sorted(byte[] text) {
    List<Line> lines = new ArrayList<>();
    for (int start = 0, end; start < text.length; start = end) {
      end = next(text, start);
      int keyEnd = find(text, '\t', start, end);
      lines.add(new Line(prefix(text, start, keyEnd), prefix(text, start + 8, keyEnd), start, keyEnd, end));
    }
    lines.sort((a, b) -> a.high != b.high ? Long.compareUnsigned(a.high, b.high)
        : a.low != b.low ? Long.compareUnsigned(a.low, b.low)
        : Arrays.compareUnsigned(text, a.start, a.keyEnd, text, b.start, b.keyEnd));
    return lines;
  }

  static byte[] sort(byte[] text) {
    Buffer out = new Buffer(text.length);
    sorted(text).forEach(line -> out.write(text, line.start, line.end - line.start));
    return out.finish();
  }

  static byte[] join(List<byte[]> pieces) {
    Buffer all = new Buffer(pieces.stream().mapToInt(piece -> piece.length).sum());
    pieces.forEach(piece -> all.write(piece, 0, piece.length));
    return all.finish();
  }

  private static long prefix(byte[] text, int from, int to) {
    long prefix = 0;
    for (int i = from; i < from + 8; i++) {
      prefix = prefix << 8 | (i < to ? text[i] & 255 : 0);
    }
    return prefix;
  }

  /** A ByteArrayOutputStream that takes no lock. */
  static final class Buffer {
    private byte[] bytes;
    private int size;

    Buffer(int capacity) {
      bytes = new byte[capacity];
    }

    void write(int b) {
      reserve(1);
      bytes[size++] = (byte) b;
    }

    void write(byte[] text, int from, int length) {
      reserve(length);
      System.arraycopy(text, from, bytes, size, length);
      size += length;
    }

    void writeNumber(long number) {
      if (number >= 10) {
        writeNumber(number / 10);
      }
      write((int) ('0' + number % 10));
    }

    byte[] finish() {
      return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
    }

    private void reserve(int length) {
      if (size + length > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(size + length, 2 * size));
      }
    }
  }
}
