package org.peerlog.server.http.owner;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.store.Write;
import org.peerlog.server.http.exchange.Bodies;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.Exchange;
import org.peerlog.server.http.exchange.Json;
import org.peerlog.server.http.exchange.TextBody;
import org.peerlog.server.http.format.FactsRequest;
import org.peerlog.server.http.load.GatedWrites;

/** An owner's changes of rules and facts. Each is answered once it is on both disks. */
public final class WriteRoutes {
  private final Bodies bodies;
  private final GatedWrites writes;

  public WriteRoutes(Bodies bodies, Supplier<Directory> directory) {
    this.writes = new GatedWrites(directory);
    this.bodies = bodies;
  }

  public Future<?> putRules(Call call) {
    InstallOptions options = InstallOptions.read(call.exchange().request().query());
    return bodies.read(
        call.exchange(),
        new TextBody(call.exchange())::decode,
        rules ->
            call.exchange()
                .compute(() -> RulesRoutes.parse(rules))
                .compose(
                    parsed ->
                        writes.install(
                            call,
                            options.write(rules),
                            parsed,
                            options.ifRules(),
                            options.forGate(/* isDryRun= */ false)))
                .compose(saved -> reply(call, saved)));
  }

  public Future<?> changeFacts(Call call) {
    Function<byte[], Write.Facts> read =
        body -> {
          Write.Facts facts = FactsRequest.read(body);
          call.exchange().memory().reserve(facts.bytesToSave(call.latest().program()));
          return facts;
        };
    return bodies.read(
        call.exchange(),
        read,
        facts -> writes.save(call, facts).compose(saved -> reply(call, saved)));
  }

  /** It reserves no memory, since a refusal would now say that the write has not happened. */
  private static Future<?> reply(Call call, ObjectNode saved) {
    Exchange exchange = call.exchange();
    return exchange.sent(Json.send(exchange.response(), saved));
  }
}
