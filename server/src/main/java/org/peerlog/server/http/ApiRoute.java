package org.peerlog.server.http;

import io.vertx.core.Future;
import io.vertx.core.http.HttpMethod;
import java.util.Set;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.Refusal;

/** One operation on a peer, and what it asks of the caller and of the copy. */
record ApiRoute(HttpMethod method, String path, Audience audience, Needs needs, Action action) {
  /** Their bodies are files, so they take parameters, and check them themselves. */
  private static final Set<String> WITH_OPTIONS =
      Set.of("/load", "/files", "/facts/:relation", "/rules/check");

  /**
   * Any other POST says all in its body, and a condition in its address must not be passed over.
   */
  Future<?> serve(Call call) {
    String parameters = call.exchange().request().query();
    if (parameters != null
        && !parameters.isEmpty()
        && !WITH_OPTIONS.contains(path)
        && (method.equals(HttpMethod.POST) || method.equals(HttpMethod.DELETE))) {
      if (!path.equals("/facts")) {
        throw Refusal.invalid("this request takes no parameters in its address");
      } else if (!parameters.matches(
          "((skip_check|allow_removals|allow_withdrawals)=[^&]+(&|$)){1,3}")) {
        throw Refusal.invalid(
            "this request takes no parameter in its address but skip_check, allow_removals and"
                + " allow_withdrawals");
      }
    }
    RequestHeaders.check(method, call.exchange().request().headers());
    return action.serve(call);
  }

  enum Needs {
    /** The copy may be in any state. */
    NOTHING,
    /** It has met its partner since it started, so it knows of every revocation. */
    CURRENT_TOKENS,
    /** That, and it is the primary. */
    PRIMARY
  }

  interface Action {
    /** Replies, or else throws or fails with the reason to refuse. */
    Future<?> serve(Call call);
  }
}
