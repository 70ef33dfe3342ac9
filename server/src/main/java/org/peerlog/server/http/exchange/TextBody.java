package org.peerlog.server.http.exchange;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.vertx.core.http.HttpHeaders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Locale;
import java.util.Objects;
import org.apache.commons.fileupload.ParameterParser;
import org.jspecify.annotations.Nullable;
import org.peerlog.supply.feed.text.Decoder;
import org.peerlog.supply.feed.text.Utf8;

/** Decodes a program or a CSV file by its request's {@code charset}. JSON is always UTF-8. */
public final class TextBody {
  private final Charset charset;

  /**
   * @throws Refusal if the request's type says that the body is no text that can be read
   */
  public TextBody(Exchange exchange) {
    this.charset =
        Objects.requireNonNullElse(
            charsetOf(exchange.request().getHeader(HttpHeaders.CONTENT_TYPE)), UTF_8);
  }

  /** Of a body or a part with this Content-Type; null if it names none. */
  public static @Nullable Charset charsetOf(@Nullable String contentType) {
    String type = Objects.requireNonNullElse(contentType, "").toLowerCase(Locale.ROOT);
    if (type.matches("application/(x-)?g?zip\\b.*")) {
      throw Refusal.compressed();
    }
    if (!(new ParameterParser().parse(type, ';').get("charset") instanceof String name)) {
      return null;
    }
    Charset named = Charset.forName(name, null);
    if (named == null) {
      throw Refusal.unsupported("the body's charset is not known here; send UTF-8");
    }
    return named.equals(US_ASCII) ? UTF_8 : named;
  }

  public String decode(byte[] body) {
    try {
      return Utf8.decode(
          charset.equals(UTF_8) ? body : asUtf8(new ByteArrayInputStream(body)).readAllBytes());
    } catch (IOException e) {
      throw notInItsCharset(e);
    }
  }

  /** Reading throws a {@link CharacterCodingException} for {@link #notInItsCharset}. */
  public InputStream asUtf8(InputStream body) throws IOException {
    return Decoder.asUtf8(body, charset);
  }

  public static Refusal notInItsCharset(IOException cause) {
    return Refusal.invalid(
        cause instanceof Decoder.TwoReadingsException
            ? "the body's letters are those of UTF-8, but its Content-Type names another charset;"
                + " send it with charset=UTF-8"
            : "the body is not text in the charset that its Content-Type names");
  }
}
