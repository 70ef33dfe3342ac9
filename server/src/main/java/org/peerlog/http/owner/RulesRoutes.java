package org.peerlog.http.owner;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.Map;
import java.util.Set;
import org.peerlog.http.exchange.Bodies;
import org.peerlog.http.exchange.Call;
import org.peerlog.http.exchange.Exchange;
import org.peerlog.http.exchange.Json;
import org.peerlog.http.format.Utf8;
import org.peerlog.language.Program;
import org.peerlog.language.ast.Declaration;
import org.peerlog.language.ast.Export;
import org.peerlog.language.ast.Relation;
import org.peerlog.store.Snapshot;
import org.peerlog.store.entry.Preparer;
import org.peerlog.value.Text;

/** What an owner can learn of its rules and relations without changing them. */
public final class RulesRoutes {
  private final Bodies bodies;

  public RulesRoutes(Bodies bodies) {
    this.bodies = bodies;
  }

  public Future<?> rules(Call call) {
    String source = call.latest().program().source();
    return call.exchange().reply("text/plain; charset=utf-8", Buffer.buffer(source));
  }

  public Future<?> relations(Call call) {
    Exchange exchange = call.exchange();
    Snapshot latest = call.latest();
    return exchange
        .inBackground(call.copy()::relationSizes)
        .map(sizes -> describe(latest.program(), sizes).put("version", latest.version()))
        .compose(exchange::reply);
  }

  /** A dry run of installing rules. */
  public Future<?> check(Call call) {
    Exchange exchange = call.exchange();
    return bodies.read(
        exchange,
        Utf8::decode,
        source ->
            exchange.inBackground(() -> check(source, call.latest())).compose(exchange::reply));
  }

  private static ObjectNode check(String source, Snapshot latest) {
    Program proposed = Program.parse(source);
    Preparer.rehearse(proposed, latest);
    return describe(proposed, Map.of());
  }

  private static ObjectNode describe(Program program, Map<String, Long> sizes) {
    ObjectNode reply = Json.object();
    ArrayNode relations = reply.putArray("relations");
    for (Relation relation : program.relations()) {
      ObjectNode item = relations.addObject().put("name", relation.name());
      item.put("arity", relation.arity()).put("rules", relation.rules().size());
      if (relation.declaration() != null) {
        ArrayNode columns = item.putArray("columns");
        for (Declaration.Column column : relation.declaration().columns()) {
          columns.addObject().put("name", column.name()).put("type", column.type().toString());
        }
      }
      if (sizes.containsKey(relation.name())) {
        item.put("facts", sizes.get(relation.name()));
      }
      switch (relation.export()) {
        case Export.Private _ -> item.put("export", "private");
        case Export.Public _ -> item.put("export", "public");
        case Export.To(Set<Text> peers) -> {
          ArrayNode names = item.put("export", "restricted").putArray("exported_to");
          peers.stream().map(Text::toString).sorted().forEach(names::add);
        }
      }
    }
    return reply;
  }
}
