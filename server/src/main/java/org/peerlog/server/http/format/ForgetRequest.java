package org.peerlog.server.http.format;

import java.io.IOException;

/** The body of a request to forget the versions before one. */
public record ForgetRequest(long before) {
  public static ForgetRequest read(byte[] body) {
    return JsonInput.read(body, "{\"before\": 120}", ForgetRequest::read);
  }

  private static ForgetRequest read(JsonInput in) throws IOException {
    long before = -1;
    for (String field = in.nextField(); field != null; field = in.nextField()) {
      if (!field.equals("before")) {
        throw in.unknownField();
      }
      before = in.number(0, Long.MAX_VALUE);
    }
    if (before < 0) {
      throw in.invalid("give the oldest version to keep, as in {\"before\": 120}");
    }
    return new ForgetRequest(before);
  }
}
