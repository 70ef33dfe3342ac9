package org.peerlog.peer.store.rocks.database;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Finds the sound records in a file of RocksDB's log format, which write-ahead logs and manifests
 * have. Unlike RocksDB's reader, it notes the first flaw and then looks for records beyond it.
 *
 * <p>The file is in blocks of 32 KiB. A record that does not fit in one is cut into fragments, each
 * of which has a checksum, a length and a type. A block's last six bytes may be padding.
 */
final class LogReader implements AutoCloseable {
  static final int HEADER_BYTES = 7;

  private static final int BLOCK_BYTES = 32 << 10;
  private static final int HEAD_BYTES = 24;
  private static final int TAIL_BYTES = 128;
  private static final int CHECKSUM_MASK = 0xA282EAD8;

  private static final int WHOLE = 1;
  private static final int FIRST = 2;
  private static final int MIDDLE = 3;
  private static final int LAST = 4;

  /** A write-ahead log's first record, which describes the log before it. */
  private static final int PREDECESSOR = 130;

  private final InputStream in;
  private final long fileBytes;
  private final ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private final ByteBuffer head = ByteBuffer.allocate(HEAD_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private final byte[] tail = new byte[TAIL_BYTES];
  private final CRC32C checksum = new CRC32C();
  private long blockStart;
  private long recordStart;
  private boolean isPredecessor;
  private boolean isInRecord;
  private boolean hasFlaw;
  private long soundBytes;
  private int recordsPastFlaw;

  LogReader(Path file) throws IOException {
    fileBytes = Files.size(file);
    in = Files.newInputStream(file);
    block.limit(0);
  }

  /** Moves to the next record whose fragments are all there and sound; false at the end. */
  boolean next() throws IOException {
    while (true) {
      if (block.remaining() < HEADER_BYTES) {
        blockStart += block.limit();
        block.clear().limit(in.readNBytes(block.array(), 0, BLOCK_BYTES));
        if (!block.hasRemaining()) {
          return false;
        }
      } else if (!isAtSoundFragment()) {
        hasFlaw = true;
        isInRecord = false;
        block.get();
      } else if (takeFragment()) {
        recordsPastFlaw += hasFlaw ? 1 : 0;
        return true;
      }
    }
  }

  private boolean isAtSoundFragment() {
    int type = type();
    if (((type < WHOLE || type > LAST) && type != PREDECESSOR)
        || length() > block.remaining() - HEADER_BYTES) {
      return false;
    }
    checksum.reset();
    checksum.update(block.array(), block.position() + HEADER_BYTES - 1, 1 + length());
    return Integer.rotateRight((int) checksum.getValue(), 15) + CHECKSUM_MASK
        == block.getInt(block.position());
  }

  /** Returns whether it ends a record. */
  private boolean takeFragment() {
    int type = type();
    int length = length();
    int start = block.position();
    block.position(start + HEADER_BYTES + length);
    boolean continues = type == MIDDLE || type == LAST;
    hasFlaw |= continues != isInRecord;
    if (!continues) {
      recordStart = blockStart + start;
      isPredecessor = type == PREDECESSOR;
      head.clear();
      Arrays.fill(tail, (byte) 0);
    } else if (!isInRecord) {
      return false;
    }
    head.put(block.array(), start + HEADER_BYTES, Math.min(length, head.remaining()));
    int taken = Math.min(length, TAIL_BYTES);
    System.arraycopy(tail, taken, tail, 0, TAIL_BYTES - taken);
    block.get(block.position() - taken, tail, TAIL_BYTES - taken, taken);
    isInRecord = type == FIRST || type == MIDDLE;
    if (!isInRecord && !hasFlaw) {
      soundBytes = blockStart + block.position();
    }
    return !isInRecord;
  }

  private int length() {
    return Short.toUnsignedInt(block.getShort(block.position() + Integer.BYTES));
  }

  private int type() {
    return Byte.toUnsignedInt(block.get(block.position() + HEADER_BYTES - 1));
  }

  /** The record's first 24 bytes, or all of a shorter one. Little-endian. */
  ByteBuffer head() {
    return head.slice(0, head.position()).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** The record's last 128 bytes, with zeros before a shorter one. */
  byte[] tail() {
    return tail.clone();
  }

  int recordsPastFlaw() {
    return recordsPastFlaw;
  }

  long recordStart() {
    return recordStart;
  }

  boolean isPredecessor() {
    return isPredecessor;
  }

  /** Whether anything before this record is unsound. */
  boolean isPastFlaw() {
    return hasFlaw;
  }

  /** Where the last record before the first flaw ends. */
  long soundBytes() {
    return soundBytes;
  }

  /** Once {@link #next} has returned false: whether anything follows {@link #soundBytes}. */
  boolean hasUnsoundTail() {
    return soundBytes < fileBytes;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
