package org.peerlog.datalog.engine.wire;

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

  /** Fewer fit in one packet as they are, with the rest of their report. */
  private static final int LEAST_BYTES = 1200;

  private static final int MOST_BYTES = 256 << 10;
  private static final int MOST_EXPANSION = 32;

  /** Plain Java with every access checked, since the bytes may be hostile. */
  private static final LZ4Factory LZ4 = LZ4Factory.safeInstance();

  private final ByteWriter out = new ByteWriter(0);

  /** The entries themselves, unless compressing them pays. It is valid until the next call. */
  Row compress(Row entries) {
    int length = entries.length();
    if (length < LEAST_BYTES || length > MOST_BYTES) {
      return entries;
    }
    out.clear();
    out.putByte(MARK).putVarint(length).reserve(LZ4.fastCompressor().maxCompressedLength(length));
    out.advance(
        LZ4.fastCompressor()
            .compress(entries.bytes(), entries.from(), length, out.array(), out.size()));
    return out.size() < length && length <= MOST_EXPANSION * out.size() ? out.asRow() : entries;
  }

  static boolean isCompressed(Row entries) {
    return entries.length() > 0 && entries.bytes()[entries.from()] == MARK;
  }

  /**
   * @throws MalformedException unless {@link #compress} could have made them
   */
  static byte[] expand(Row compressed) {
    ByteReader in = compressed.reader();
    in.skip(1);
    var entries = new byte[in.getInt(Math.min(MOST_BYTES, MOST_EXPANSION * compressed.length()))];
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
