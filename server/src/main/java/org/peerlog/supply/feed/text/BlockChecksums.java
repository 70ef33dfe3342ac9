package org.peerlog.supply.feed.text;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.CRC32C;

/**
 * The checksums of one temporary file, which stay in memory.
 *
 * <p>Invariant: a reader is given no byte of a block that differs from what was written.
 */
public final class BlockChecksums {
  private static final int BLOCK_BYTES = 64 << 10;

  private final IntList ofWholeBlocks = new IntArrayList();
  private final CRC32C ofLastBlock = new CRC32C();
  private long length;

  /** For writing the file, once. */
  public OutputStream recording(OutputStream file) {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int count) throws IOException {
        add(bytes, offset, offset + count);
        file.write(bytes, offset, count);
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  private void add(byte[] bytes, int from, int to) {
    for (int at = from; at < to; ) {
      int some = Math.min(to - at, BLOCK_BYTES - (int) (length % BLOCK_BYTES));
      ofLastBlock.update(bytes, at, some);
      at += some;
      length += some;
      if (length % BLOCK_BYTES == 0) {
        ofWholeBlocks.add((int) ofLastBlock.getValue());
        ofLastBlock.reset();
      }
    }
  }

  /** Damage is an {@link UncheckedIOException}, so that it is not blamed on the file's author. */
  public InputStream checking(InputStream file) {
    return new InputStream() {
      private byte[] block = {};
      private int at;
      private int blocksRead;

      @Override
      public int read() throws IOException {
        return hasMore() ? Byte.toUnsignedInt(block[at++]) : -1;
      }

      @Override
      public int read(byte[] bytes, int offset, int most) throws IOException {
        if (most > 0 && !hasMore()) {
          return -1;
        }
        int some = Math.min(most, block.length - at);
        System.arraycopy(block, at, bytes, offset, some);
        at += some;
        return some;
      }

      private boolean hasMore() throws IOException {
        if (at == block.length && blocksRead <= ofWholeBlocks.size()) {
          block = checked(file.readNBytes(BLOCK_BYTES), blocksRead++);
          at = 0;
        }
        return at < block.length;
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  private byte[] checked(byte[] block, int number) {
    boolean isWhole = number < ofWholeBlocks.size();
    var checksum = new CRC32C();
    checksum.update(block);
    if (block.length != (isWhole ? BLOCK_BYTES : length % BLOCK_BYTES)
        || (int) checksum.getValue()
            != (isWhole ? ofWholeBlocks.getInt(number) : (int) ofLastBlock.getValue())) {
      throw new UncheckedIOException(
          new IOException("the disk has damaged a temporary file; send it again"));
    }
    return block;
  }
}
