package org.peerlog.http.owner;

import io.vertx.core.Future;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerlog.http.exchange.Bodies;
import org.peerlog.http.exchange.Call;
import org.peerlog.http.exchange.Exchange;
import org.peerlog.http.exchange.Json;
import org.peerlog.http.exchange.Refusal;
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
    String query = call.exchange().request().query();
    boolean afresh = "afresh=true".equals(query);
    OptionalLong ifVersion = afresh ? OptionalLong.empty() : condition(query);
    return bodies.read(
        call.exchange(),
        Utf8::decode,
        rules ->
            call.exchange()
                .compute(() -> RulesRoutes.parse(rules))
                .compose(_ -> save(call, new Write.Rules(rules, ifVersion, afresh))));
  }

  /** A misspelt condition must not turn into a write with none. */
  private static OptionalLong condition(@Nullable String query) {
    if (query == null || query.isEmpty()) {
      return OptionalLong.empty();
    }
    if (!query.matches("if_version=[0-9]{1,18}")) {
      throw Refusal.invalid("give either a version, as in ?if_version=7, or ?afresh=true");
    }
    return OptionalLong.of(Long.parseLong(query.substring(query.indexOf('=') + 1)));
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
