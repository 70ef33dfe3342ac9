package org.peerlog.peer.store.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;

/**
 * Sort keys in rising order, in the scratch file. Each leaves out the start that it shares with the
 * one before in its block. It is written to its end, and can then be read any number of times.
 */
final class Run {
  static final int BLOCK_BYTES = 32 << 10;

  private static final byte[] NO_KEY = {};

  /** So much of a block's first key is kept in memory, by which a reader skips blocks. */
  private static final int START_BYTES = 48;

  private final List<byte[]> starts = new ArrayList<>();
  private final ScratchFile file;
  private final Runnable pause;
  private final List<ScratchFile.Block> blocks = new ArrayList<>();
  private ByteWriter open = new ByteWriter(0);
  private byte[] last = NO_KEY;
  private long count;
  private long keyBytes;

  /**
   * @param pause runs after each block that is written
   */
  Run(ScratchFile file, Runnable pause) {
    this.file = file;
    this.pause = pause;
  }

  void add(byte[] key) {
    if (open.size() == 0) {
      starts.add(startOf(key));
      last = NO_KEY;
    }
    int differs = Arrays.mismatch(last, key);
    int shared = differs < 0 ? key.length : differs;
    open.putVarint(shared).putVarint(key.length - shared).putRaw(key, shared, key.length - shared);
    last = key;
    count++;
    keyBytes += key.length;
    if (open.size() >= BLOCK_BYTES) {
      writeBlock();
    }
  }

  private static byte[] startOf(byte[] key) {
    return Arrays.copyOf(key, Math.min(START_BYTES, key.length - Long.BYTES));
  }

  void finish() {
    if (open.size() > 0) {
      writeBlock();
    }
    open = new ByteWriter(0);
    last = NO_KEY;
  }

  private void writeBlock() {
    blocks.add(file.append(open));
    open.clear();
    pause.run();
  }

  long count() {
    return count;
  }

  long keyBytes() {
    return keyBytes;
  }

  /**
   * @param onBlock runs before each block is read
   */
  SortedKeys read(Runnable onBlock) {
    return new SortedKeys() {
      private int unread;
      private byte[] block = NO_KEY;
      private ByteReader in = new ByteReader(block);
      private byte[] key = NO_KEY;
      private boolean isTaken = true;

      @Override
      public byte @Nullable [] peek() {
        if (!isTaken) {
          return key;
        }
        if (in.remaining() == 0) {
          if (unread == blocks.size()) {
            return null;
          }
          onBlock.run();
          block = file.read(blocks.get(unread++));
          in = new ByteReader(block);
        }
        int shared = in.getInt();
        int rest = in.getInt();
        key = Arrays.copyOf(key, shared + rest);
        System.arraycopy(block, in.position(), key, shared, rest);
        in.skip(rest);
        isTaken = false;
        return key;
      }

      @Override
      public void advance() {
        isTaken = true;
      }

      @Override
      public boolean skipTo(byte[] row) {
        if (unread + 1 < blocks.size()
            && startOf(row) instanceof byte[] start
            && Arrays.compareUnsigned(starts.get(unread + 1), start) < 0) {
          int beyond = blocks.size();
          while (beyond - unread > 1) {
            int middle = (unread + beyond) >>> 1;
            if (Arrays.compareUnsigned(starts.get(middle), start) < 0) {
              unread = middle;
            } else {
              beyond = middle;
            }
          }
          in = new ByteReader(NO_KEY);
          isTaken = true;
        }
        return SortedKeys.super.skipTo(row);
      }
    };
  }
}
