package org.peerlog.http.owner;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Future;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import org.peerlog.http.exchange.Bodies;
import org.peerlog.http.exchange.BodyStream;
import org.peerlog.http.exchange.Call;
import org.peerlog.http.exchange.Exchange;
import org.peerlog.http.exchange.HttpLimits;
import org.peerlog.http.exchange.Json;
import org.peerlog.http.exchange.Refusal;
import org.peerlog.http.format.CsvRows;
import org.peerlog.http.format.FactsRequest;
import org.peerlog.http.format.Utf8;
import org.peerlog.language.ast.Declaration;
import org.peerlog.language.ast.Relation;
import org.peerlog.store.Write;

/** An owner's changes of rules and facts. Each is answered once it is on both disks. */
public final class WriteRoutes {
  private final Bodies bodies;
  private final Semaphore uploads;

  public WriteRoutes(Bodies bodies, HttpLimits limits) {
    this.bodies = bodies;
    this.uploads = new Semaphore(limits.uploads(), true);
  }

  public Future<?> putRules(Call call) {
    return bodies.read(call.exchange(), Utf8::decode, rules -> save(call, new Write.Rules(rules)));
  }

  public Future<?> changeFacts(Call call) {
    return bodies.read(call.exchange(), FactsRequest::read, facts -> save(call, facts));
  }

  public Future<?> loadCsv(Call call) {
    Exchange exchange = call.exchange();
    String name = exchange.pathParameter("relation");
    Relation relation = call.latest().program().relation(name);
    Declaration declaration = relation == null ? null : relation.declaration();
    if (declaration == null) {
      throw Refusal.notFound(
              name + " is not a stored relation; declare it in the rules, with .decl")
          .with("rows", 0);
    }
    var body = new BodyStream(exchange);
    Callable<ObjectNode> load =
        () -> {
          uploads.acquire();
          try {
            return new CsvLoad(call.copy(), name).run(new CsvRows(body, declaration.columns()));
          } finally {
            uploads.release();
          }
        };
    return exchange.inBackground(load).compose(exchange::reply);
  }

  private static Future<?> save(Call call, Write write) {
    Exchange exchange = call.exchange();
    return exchange
        .await(call.copy().write(write))
        .compose(
            version ->
                exchange.sent(Json.send(exchange.response(), "{\"version\":" + version + "}")));
  }
}
