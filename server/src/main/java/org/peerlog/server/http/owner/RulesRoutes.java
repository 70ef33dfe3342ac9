package org.peerlog.server.http.owner;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.store.entry.Preparer;
import org.peerlog.datalog.value.Text;
import org.peerlog.peer.process.OwnThread;
import org.peerlog.server.http.exchange.Bodies;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.Exchange;
import org.peerlog.server.http.exchange.FairSemaphore;
import org.peerlog.server.http.exchange.Json;
import org.peerlog.server.http.exchange.Refusal;
import org.peerlog.server.http.exchange.TextBody;
import org.peerlog.server.http.load.GatedWrites;

/** What an owner can learn of its rules and relations without changing them. */
public final class RulesRoutes {
  /** Both copies keep a program for as long as it is installed, outside any request's account. */
  private static final long MOST_PROGRAM_BYTES = 8 << 20;

  /**
   * A description of the relations takes at most about this much for each character of the rules.
   */
  private static final long DESCRIPTION_EXPANSION = 64;

  private static final int COUNTS_AT_ONCE = 4;

  private final Bodies bodies;
  private final GatedWrites writes;
  private final FairSemaphore counts = new FairSemaphore(COUNTS_AT_ONCE);

  public RulesRoutes(Bodies bodies, Supplier<Directory> directory) {
    this.writes = new GatedWrites(directory);
    this.bodies = bodies;
  }

  public Future<?> rules(Call call) {
    String source = call.latest().program().source();
    return call.exchange().reply("text/plain; charset=utf-8", Buffer.buffer(source));
  }

  public Future<?> relations(Call call) {
    Exchange exchange = call.exchange();
    Snapshot latest = call.latest();
    exchange.memory().reserve(DESCRIPTION_EXPANSION * latest.program().source().length());
    return exchange
        .inBackground(counts, () -> OwnThread.call("relations", call.copy()::relationSizes))
        .map(sizes -> describe(latest.program(), sizes).put("version", latest.version()))
        .compose(exchange::reply);
  }

  /** A dry run of installing rules. */
  public Future<?> check(Call call) {
    Exchange exchange = call.exchange();
    InstallOptions options = InstallOptions.read(exchange.request().query());
    return bodies.read(
        exchange,
        new TextBody(exchange)::decode,
        source ->
            exchange
                .compute(() -> check(options.write(source), call.latest()))
                .compose(
                    parsed ->
                        writes
                            .install(
                                call,
                                options.write(source),
                                parsed,
                                options.ifRules(),
                                options.forGate(/* isDryRun= */ true))
                            .compose(
                                judged ->
                                    exchange.compute(
                                        () ->
                                            describe(parsed, Map.of())
                                                .<ObjectNode>setAll(judged.retain("warnings")))))
                .compose(exchange::reply));
  }

  /** Reads rules that are to be installed, and refuses them if they would take too much memory. */
  static Program parse(String source) {
    var kept = new AtomicLong();
    Fuel.Payer limit =
        (_, bytes) -> {
          if (kept.addAndGet(bytes) > MOST_PROGRAM_BYTES) {
            throw Refusal.tooLarge(
                "once read, these rules would take over %d MiB; keep facts in a declared relation"
                    .formatted(MOST_PROGRAM_BYTES >> 20));
          }
        };
    return Fuel.observedBy(
        limit,
        () -> {
          Fuel.spend(0, 2L * source.length());
          return Program.parseNew(source);
        });
  }

  private static Program check(Write.Rules rules, Snapshot latest) {
    Program proposed = parse(rules.source());
    Preparer.rehearse(rules, latest);
    return proposed;
  }

  private static ObjectNode describe(Program program, Map<String, Long> sizes) {
    ObjectNode reply = Json.object();
    ArrayNode relations = reply.putArray("relations");
    for (Relation relation : program.asWritten().relations()) {
      ObjectNode item = relations.addObject().put("name", relation.name());
      item.put("arity", relation.arity()).put("rules", relation.rules().size());
      if (relation.declaration() != null) {
        ArrayNode columns = item.putArray("columns");
        for (Declaration.Column column : relation.declaration().columns()) {
          ObjectNode entry = columns.addObject().put("name", column.name());
          entry.put("type", column.type().toString());
          if (column.byDefault() != null) {
            entry.put("default", column.byDefault().toString());
          }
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
          peers.stream()
              .map(each -> each.equals(Export.SELF) ? "self" : each.toString())
              .sorted()
              .forEach(names::add);
        }
      }
    }
    return reply;
  }
}
