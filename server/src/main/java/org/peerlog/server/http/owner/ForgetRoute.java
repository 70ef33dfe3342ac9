package org.peerlog.server.http.owner;

import io.vertx.core.Future;
import org.peerlog.server.http.exchange.Bodies;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.Exchange;
import org.peerlog.server.http.exchange.Json;
import org.peerlog.server.http.exchange.Refusal;
import org.peerlog.server.http.format.ForgetRequest;

/** Ends {@code as_of} for a peer's earlier versions, at both its copies. */
public final class ForgetRoute {
  private final Bodies bodies;

  public ForgetRoute(Bodies bodies) {
    this.bodies = bodies;
  }

  public Future<?> forget(Call call) {
    return bodies.read(
        call.exchange(), ForgetRequest::read, request -> forget(call, request.before()));
  }

  private static Future<?> forget(Call call, long before) {
    long newest = call.latest().version();
    if (before > newest) {
      throw Refusal.invalid(
          "version %d does not exist yet; the newest is %d".formatted(before, newest));
    }
    Exchange exchange = call.exchange();
    return exchange
        .await(call.copy().forget(before))
        .compose(_ -> exchange.sent(Json.send(exchange.response(), "{}")));
  }
}
