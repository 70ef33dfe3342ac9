package org.peerlog.datalog.engine.wire;

import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/**
 * Bytes at the end of a field, in Huffman's code if that pays. Identifiers seldom repeat, so LZ4
 * gains nothing on them, but they use few characters.
 *
 * <p>Invariant: they take at most eight times the bytes that brought them.
 */
final class HuffmanBytes {
  /** Fewer save no packet. */
  private static final int LEAST_BYTES = 2400;

  /** In place of the length before coding. */
  private static final int NOT_CODED = 0;

  private HuffmanBytes() {}

  static ByteWriter write(Row plain, ByteWriter out) {
    int start = out.size();
    if (plain.length() >= LEAST_BYTES) {
      try (var deflater = new Deflater(Deflater.BEST_SPEED, /* nowrap= */ true)) {
        deflater.setStrategy(Deflater.HUFFMAN_ONLY);
        out.putVarint(plain.length()).reserve(plain.length());
        out.advance(
            deflater.deflate(out.array(), out.size(), plain.length())); // Sets the strategy.
        deflater.setInput(plain.bytes(), plain.from(), plain.length());
        deflater.finish();
        out.advance(deflater.deflate(out.array(), out.size(), plain.length() - 16));
        if (deflater.finished()) {
          return out;
        }
      }
    }
    out.truncate(start);
    return out.putVarint(NOT_CODED).putRaw(plain);
  }

  /**
   * @throws MalformedException unless {@link #write} could have made them
   */
  static Row read(ByteReader in, int mostBytes) {
    var plain = new byte[in.getInt(Math.min(mostBytes, Byte.SIZE * in.remaining()))];
    Row rest = in.getRow(in.remaining());
    if (plain.length == NOT_CODED) {
      return rest;
    }
    try (var inflater = new Inflater(/* nowrap= */ true)) {
      inflater.setInput(rest.bytes(), rest.from(), rest.length());
      if (inflater.inflate(plain) == plain.length) {
        return new Row(plain, 0, plain.length);
      }
    } catch (DataFormatException _) {
      // As below.
    }
    throw new MalformedException("coded names are garbled");
  }
}
