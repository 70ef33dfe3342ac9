package org.peerlog.store.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;

/**
 * Sort keys in rising order, in the scratch file. Each leaves out the start that it shares with the
 * one before. It is written to its end, and can then be read any number of times.
 */
final class Run {
  static final int BLOCK_BYTES = 32 << 10;

  private static final byte[] NO_KEY = {};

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
    Iterator<ScratchFile.Block> unread = blocks.iterator();
    return new SortedKeys() {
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
          if (!unread.hasNext()) {
            return null;
          }
          onBlock.run();
          block = file.read(unread.next());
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
    };
  }
}
