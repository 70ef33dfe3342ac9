package org.peerlog.http.owner;

import io.vertx.core.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.peerlog.directory.Directory;
import org.peerlog.http.exchange.Bodies;
import org.peerlog.http.exchange.Call;
import org.peerlog.http.exchange.Exchange;
import org.peerlog.http.exchange.Json;
import org.peerlog.http.format.FactsRequest;
import org.peerlog.http.format.Utf8;
import org.peerlog.http.load.SlipCheck;
import org.peerlog.store.Write;

/** An owner's changes of rules and facts. Each is answered once it is on both disks. */
public final class WriteRoutes {
  private final Bodies bodies;
  private final Supplier<Directory> directory;

  public WriteRoutes(Bodies bodies, Supplier<Directory> directory) {
    this.directory = directory;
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
    Function<byte[], Write.Facts> read =
        body -> {
          Write.Facts facts = FactsRequest.read(body);
          call.exchange().memory().reserve(facts.bytesToSave(call.latest().program()));
          return facts;
        };
    return bodies.read(call.exchange(), read, facts -> checkAndSave(call, facts));
  }

  private Future<?> checkAndSave(Call call, Write.Facts facts) {
    var slips = new SlipCheck(facts, call.exchange().request().query());
    if (!slips.isDue()) {
      return save(call, facts);
    }
    return call.exchange()
        .compute(
            () -> {
              slips.run(call.latest(), call.peer().name(), directory.get());
              return facts;
            })
        .compose(checked -> save(call, checked));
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
