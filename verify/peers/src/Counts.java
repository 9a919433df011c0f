package peers;

import java.util.Arrays;

/** Counts stretches of one text in an open hash table, with no object for a key. */
final class Counts {
  private final byte[] text;
  /** The start of a key in the high half, and its end in the low; 0 for a free slot. */
  private long[] keys = new long[1 << 16];
  private long[] counts = new long[keys.length];
  private int size;

  Counts(byte[] text) {
    this.text = text;
  }

  static int hash(byte[] text, int from, int to) {
    int hash = 0;
    for (int i = from; i < to; i++) {
      hash = 31 * hash + text[i];
    }
    return (int) (hash * 0x9E3779B97F4A7C15L >>> 33);
  }

  void add(int from, int to, long count) {
    int slot = hash(text, from, to) & keys.length - 1;
    while (keys[slot] != 0 && !Arrays.equals(text, from, to, text, (int) (keys[slot] >> 32), (int) keys[slot])) {
      slot = slot + 1 & keys.length - 1;
    }
    counts[slot] += count;
    if (keys[slot] == 0) {
      keys[slot] = (long) from << 32 | to;
      if (++size > keys.length / 2) {
        grow();
      }
    }
  }

  /** A line of key, tab and count for each key, in no order. */
  byte[] lines() {
    Lines.Buffer out = new Lines.Buffer(size * 26);
    for (int slot = 0; slot < keys.length; slot++) {
      if (keys[slot] != 0) {
        int from = (int) (keys[slot] >> 32);
        out.write(text, from, (int) keys[slot] - from);
        out.write('\t');
        out.writeNumber(counts[slot]);
        out.write('\n');
      }
    }
    return out.finish();
  }

  private void grow() {
    long[] oldKeys = keys;
    long[] oldCounts = counts;
    keys = new long[2 * oldKeys.length];
    counts = new long[keys.length];
    size = 0;
    for (int slot = 0; slot < oldKeys.length; slot++) {
      if (oldKeys[slot] != 0) {
        add((int) (oldKeys[slot] >> 32), (int) oldKeys[slot], oldCounts[slot]);
      }
    }
  }
}
