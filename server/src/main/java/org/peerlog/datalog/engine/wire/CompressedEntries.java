package org.peerlog.datalog.engine.wire;

import java.util.Arrays;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/**
 * A run of {@link WalkEntry}s as it may travel to another machine: a mark that no entry begins
 * with, the run's length, and one block of LZ4. A packet costs far more than compressing its bytes
 * does. The rest of a report stays as it is, so no tag's secrecy rests on a frame's length.
 *
 * <p>Invariant: entries take at most {@link #MOST_EXPANSION} times the bytes that brought them.
 */
final class CompressedEntries {
  private static final byte MARK = (byte) 0xC4;

  /** Only in the replies to visits. The block comes after a row of padding. */
  private static final byte PADDED_MARK = (byte) 0xC5;

  /** Fewer fit in one packet as they are, with the rest of their report. */
  private static final int LEAST_BYTES = 1200;

  private static final int MOST_BYTES = 256 << 10;
  private static final int MOST_EXPANSION = 32;

  /** Plain Java with every access checked, since the bytes may be hostile. */
  private static final LZ4Factory LZ4 = LZ4Factory.safeInstance();

  private final ByteWriter out = new ByteWriter(0);

  /**
   * The entries themselves, unless compressing them pays. It is valid until the next call.
   *
   * @param mayPad whether the reader takes a block that has been padded to keep the invariant
   */
  Row compress(Row entries, boolean mayPad) {
    int length = entries.length();
    if (length < LEAST_BYTES || length > MOST_BYTES) {
      return entries;
    }
    out.clear();
    out.putByte(MARK).putVarint(length).reserve(LZ4.fastCompressor().maxCompressedLength(length));
    int start = out.size();
    out.advance(
        LZ4.fastCompressor()
            .compress(entries.bytes(), entries.from(), length, out.array(), out.size()));
    if (mayPad && length > MOST_EXPANSION * out.size()) {
      byte[] block = Arrays.copyOfRange(out.array(), start, out.size());
      out.clear();
      out.putByte(PADDED_MARK).putVarint(length);
      out.putBytes(new byte[length / MOST_EXPANSION - block.length]).putRaw(block, 0, block.length);
    }
    return out.size() < length && length <= MOST_EXPANSION * out.size() ? out.asRow() : entries;
  }

  static boolean isCompressed(Row entries) {
    return entries.length() > 0
        && (entries.bytes()[entries.from()] == MARK
            || entries.bytes()[entries.from()] == PADDED_MARK);
  }

  /**
   * @throws MalformedException unless {@link #compress} could have made them
   */
  static byte[] expand(Row compressed) {
    ByteReader in = compressed.reader();
    boolean isPadded = (byte) in.getByte() == PADDED_MARK;
    var entries = new byte[in.getInt(Math.min(MOST_BYTES, MOST_EXPANSION * compressed.length()))];
    if (isPadded) {
      in.getRow(new Row());
    }
    try {
      if (LZ4.safeDecompressor()
              .decompress(compressed.bytes(), in.position(), in.remaining(), entries, 0)
          == entries.length) {
        return entries;
      }
    } catch (LZ4Exception | IndexOutOfBoundsException _) {
      // As below.
    }
    throw new MalformedException("compressed entries are garbled");
  }
}
