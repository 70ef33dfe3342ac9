package org.peerlog.http.owner;

import io.vertx.core.Future;
import java.util.function.Function;
import org.peerlog.http.exchange.Bodies;
import org.peerlog.http.exchange.Call;
import org.peerlog.http.exchange.Exchange;
import org.peerlog.http.exchange.Json;
import org.peerlog.http.format.FactsRequest;
import org.peerlog.http.format.Utf8;
import org.peerlog.store.Write;

/** An owner's changes of rules and facts. Each is answered once it is on both disks. */
public final class WriteRoutes {
  private final Bodies bodies;

  public WriteRoutes(Bodies bodies) {
    this.bodies = bodies;
  }

  public Future<?> putRules(Call call) {
    InstallOptions options = InstallOptions.read(call.exchange().request().query());
    return bodies.read(
        call.exchange(),
        Utf8::decode,
        rules ->
            call.exchange()
                .compute(() -> RulesRoutes.parse(rules))
                .compose(_ -> save(call, options.write(rules))));
  }

  public Future<?> changeFacts(Call call) {
    Function<byte[], Write> read =
        body -> {
          Write.Facts facts = FactsRequest.read(body);
          call.exchange().memory().reserve(facts.bytesToSave(call.latest().program()));
          return facts;
        };
    return bodies.read(call.exchange(), read, facts -> save(call, facts));
  }

  private static Future<?> save(Call call, Write write) {
    Exchange exchange = call.exchange();
    // Nothing stops a write now: a refusal would say that it has not happened.
    return exchange
        .await(call.copy().write(write))
        .compose(
            version ->
                exchange.sent(Json.send(exchange.response(), "{\"version\":" + version + "}")));
  }
}
