package org.peerlog.server.http.exchange;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.vertx.core.http.HttpHeaders;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Locale;
import java.util.Objects;
import org.apache.commons.fileupload.ParameterParser;
import org.apache.commons.io.input.ReaderInputStream;
import org.peerlog.supply.feed.text.Utf8;

/** Decodes a program or a CSV file by its request's {@code charset}. JSON is always UTF-8. */
public final class TextBody {
  private final Charset charset;

  /**
   * @throws Refusal if the request's type says that the body is no text that can be read
   */
  public TextBody(Exchange exchange) {
    String type =
        Objects.requireNonNullElse(exchange.request().getHeader(HttpHeaders.CONTENT_TYPE), "")
            .toLowerCase(Locale.ROOT);
    if (type.matches("application/(x-)?g?zip\\b.*")) {
      throw Refusal.compressed();
    }
    String name = new ParameterParser().parse(type, ';').get("charset");
    Charset named = name == null ? UTF_8 : Charset.forName(name, null);
    if (named == null) {
      throw Refusal.unsupported("the body's charset is not known here; send UTF-8");
    }
    this.charset = named.equals(US_ASCII) ? UTF_8 : named;
  }

  public String decode(byte[] body) {
    try {
      return charset.equals(UTF_8)
          ? Utf8.decode(body)
          : charset.newDecoder().decode(ByteBuffer.wrap(body)).toString();
    } catch (CharacterCodingException _) {
      throw notInItsCharset();
    }
  }

  /** Reading throws a {@link CharacterCodingException} for {@link #notInItsCharset}. */
  public InputStream asUtf8(InputStream body) throws IOException {
    return charset.equals(UTF_8)
        ? body
        : ReaderInputStream.builder()
            .setReader(new InputStreamReader(body, charset.newDecoder()))
            .setCharset(UTF_8)
            .get();
  }

  public static Refusal notInItsCharset() {
    return Refusal.invalid("the body is not text in the charset that its Content-Type names");
  }
}
