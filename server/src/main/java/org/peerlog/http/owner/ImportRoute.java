package org.peerlog.http.owner;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Future;
import java.util.Collection;
import java.util.Set;
import java.util.function.Supplier;
import org.peerlog.bills.Import;
import org.peerlog.bills.ImportPlan;
import org.peerlog.bills.ImportPlan.Outcome;
import org.peerlog.bills.ImportRefusedException;
import org.peerlog.bills.Line;
import org.peerlog.client.StandardRules;
import org.peerlog.directory.Directory;
import org.peerlog.http.exchange.Bodies;
import org.peerlog.http.exchange.Call;
import org.peerlog.http.exchange.Exchange;
import org.peerlog.http.exchange.Json;
import org.peerlog.http.exchange.Refusal;
import org.peerlog.http.format.ImportRequest;
import org.peerlog.language.Program;
import org.peerlog.store.Snapshot;

/** Saves bills of materials as one version. It is 409 if another write comes in between. */
public final class ImportRoute {
  private final Bodies bodies;
  private final Supplier<Directory> directory;

  public ImportRoute(Bodies bodies, Supplier<Directory> directory) {
    this.bodies = bodies;
    this.directory = directory;
  }

  public Future<?> importBills(Call call) {
    return bodies.read(
        call.exchange(),
        ImportRequest::read,
        request ->
            call.exchange()
                .compute(() -> plan(call, request))
                .compose(
                    plan -> (request.dryRun() ? show(call, plan) : save(call, plan)).mapEmpty()));
  }

  private Outcome plan(Call call, Import request) {
    Snapshot snapshot = call.latest();
    Program rules =
        request.dryRun() && snapshot.version() == 0
            ? Program.parse(StandardRules.text())
            : snapshot.program();
    Set<String> members =
        directory.get().peers().stream().map(peer -> peer.name().toString()).collect(toSet());
    try {
      Outcome plan =
          ImportPlan.of(request, snapshot, rules, call.peer().name().toString(), members);
      call.exchange().memory().reserve(plan.write().bytesToSave(rules));
      return plan;
    } catch (ImportRefusedException e) {
      throw Refusal.invalid(String.valueOf(e.getMessage()));
    }
  }

  private static Future<?> show(Call call, Outcome plan) {
    return call.exchange()
        .compute(
            () -> {
              ObjectNode reply = summary(plan, plan.write().ifVersion().orElseThrow());
              rows(plan.lines(), reply.put("dry_run", true).putArray("rows"));
              return reply;
            })
        .compose(reply -> call.exchange().reply(reply).mapEmpty());
  }

  private static Future<?> save(Call call, Outcome plan) {
    Exchange exchange = call.exchange();
    // Nothing stops a write now: a refusal would say that it has not happened.
    return exchange
        .await(call.copy().write(plan.write()))
        .compose(version -> exchange.sent(Json.send(exchange.response(), summary(plan, version))));
  }

  private static ObjectNode summary(Outcome plan, long version) {
    ObjectNode reply =
        Json.object()
            .put("version", version)
            .put("parts", plan.parts())
            .put("lines", plan.lines().size())
            .put("added", plan.added())
            .put("removed", plan.removed());
    plan.notes().forEach(reply.putArray("notes")::add);
    return reply;
  }

  private static void rows(Collection<Line> lines, ArrayNode into) {
    for (Line line : lines) {
      into.addArray()
          .add(line.assembly())
          .add(line.part())
          .add(line.supplier())
          .add(line.quantity().toPlainString());
    }
  }
}
