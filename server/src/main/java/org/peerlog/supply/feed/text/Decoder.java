package org.peerlog.supply.feed.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import org.apache.commons.io.input.ReaderInputStream;

/**
 * The one way from the bytes of a file or a body to UTF-8.
 *
 * <p>Invariant: no text is read to its end under another charset if it has the letters of UTF-8.
 * Any bytes are text in a one-byte charset, and some programs label all that they send so.
 */
public final class Decoder {
  /** Thrown at the end of such a text. */
  public static final class TwoReadingsException extends CharacterCodingException {}

  private static final int BUFFER_BYTES = 8 << 10;

  private Decoder() {}

  /** Reading throws a {@link CharacterCodingException}. UTF-8 itself is passed on unchecked. */
  public static InputStream asUtf8(InputStream bytes, Charset charset) throws IOException {
    return charset.equals(UTF_8)
        ? bytes
        : ReaderInputStream.builder()
            .setReader(new InputStreamReader(new Utf8Letters(bytes), charset.newDecoder()))
            .setCharset(UTF_8)
            .get();
  }

  /** Passes bytes on, and reads them as UTF-8 too. */
  private static final class Utf8Letters extends FilterInputStream {
    private final CharsetDecoder decoder = UTF_8.newDecoder();
    private final ByteBuffer waiting = ByteBuffer.allocate(BUFFER_BYTES);
    private final CharBuffer letters = CharBuffer.allocate(BUFFER_BYTES);
    private boolean isValid = true;
    private boolean isAscii = true;

    Utf8Letters(InputStream bytes) {
      super(bytes);
    }

    @Override
    public int read() throws IOException {
      var one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int most) throws IOException {
      int length = in.read(bytes, offset, most);
      for (int at = offset; isValid && at < offset + length; ) {
        int some = Math.min(waiting.remaining(), offset + length - at);
        waiting.put(bytes, at, some).flip();
        at += some;
        isValid = !decoder.decode(waiting, letters.clear(), false).isError();
        isAscii &= waiting.position() == letters.position();
        waiting.compact();
      }
      if (length < 0 && isValid && !isAscii && waiting.position() == 0) {
        throw new TwoReadingsException();
      }
      return length;
    }
  }
}
