package org.peerlog.server.http.format;

import java.io.IOException;
import java.time.Duration;
import java.util.regex.Pattern;
import org.peerlog.peer.access.Role;

/** The body of a request for a new token. */
public record TokenRequest(String name, Role role, Duration lifetime) {
  private static final Duration DEFAULT_LIFETIME = Duration.ofDays(90);
  private static final Duration MAX_LIFETIME = Duration.ofDays(3650);
  private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N} ._@+-]{1,64}");
  private static final String EXAMPLE =
      "{\"name\": \"dana\", \"role\": \"auditor\", \"expires_in_s\": 86400}";

  public static TokenRequest read(byte[] body) {
    return JsonInput.read(body, EXAMPLE, TokenRequest::read);
  }

  private static TokenRequest read(JsonInput in) throws IOException {
    String name = "";
    Role role = Role.AUDITOR;
    Duration lifetime = DEFAULT_LIFETIME;
    for (String field = in.nextField(); field != null; field = in.nextField()) {
      switch (field) {
        case "name" -> name = in.text();
        case "role" -> role = role(in);
        case "expires_in_s" ->
            lifetime = Duration.ofSeconds(in.number(1, MAX_LIFETIME.toSeconds()));
        default -> throw in.unknownField();
      }
    }
    if (!NAME.matcher(name).matches()) {
      throw in.invalid("a token needs a name of up to 64 letters, digits, spaces and . _ @ + -");
    }
    return new TokenRequest(name, role, lifetime);
  }

  private static Role role(JsonInput in) throws IOException {
    return switch (in.text()) {
      case "auditor" -> Role.AUDITOR;
      case "loader" -> Role.LOADER;
      case "owner" -> Role.OWNER;
      default -> throw in.mustBe("auditor, loader or owner");
    };
  }
}
