package org.peerlog.http.load;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Future;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.peerlog.bills.Import;
import org.peerlog.bills.ImportPlan;
import org.peerlog.bills.ImportPlan.Outcome;
import org.peerlog.bills.ImportRefusedException;
import org.peerlog.bills.Line;
import org.peerlog.client.StandardRules;
import org.peerlog.copy.WriteHold;
import org.peerlog.directory.Directory;
import org.peerlog.http.exchange.Bodies;
import org.peerlog.http.exchange.Call;
import org.peerlog.http.exchange.Exchange;
import org.peerlog.http.exchange.FairSemaphore;
import org.peerlog.http.exchange.HttpLimits;
import org.peerlog.http.exchange.Json;
import org.peerlog.http.exchange.Refusal;
import org.peerlog.http.format.ImportRequest;
import org.peerlog.language.Program;
import org.peerlog.memory.Fuel;
import org.peerlog.store.Snapshot;
import org.peerlog.store.StaleException;
import org.peerlog.store.Write;
import org.peerlog.store.load.Staging;

/**
 * Saves bills of materials as one version.
 *
 * <p>Invariant: the plan is made from the very facts that it changes. Other writes to the relations
 * that it reads wait meanwhile, and queries go on.
 */
public final class ImportRoute {
  private final Bodies bodies;
  private final Supplier<Directory> directory;
  private final FairSemaphore uploads;

  public ImportRoute(Bodies bodies, Supplier<Directory> directory, HttpLimits limits) {
    this.bodies = bodies;
    this.directory = directory;
    this.uploads = new FairSemaphore(limits.uploads());
  }

  public Future<?> importBills(Call call) {
    Exchange exchange = call.exchange();
    return bodies.read(
        exchange,
        ImportRequest::read,
        request -> exchange.onOwnThread(() -> run(call, request)).compose(exchange::reply));
  }

  private ObjectNode run(Call call, Import request) throws InterruptedException {
    try (var turn = new LoadTurn(call.exchange(), uploads)) {
      // A peer that has never been written is taken to have the standard rules.
      boolean isNew = call.latest().version() == 0;
      Snapshot first = isNew ? new EmptyPeer(Program.parse(StandardRules.text())) : call.latest();
      if (request.dryRun()) {
        Outcome plan = plan(call, request, first, turn);
        ObjectNode reply = summary(plan, first.version()).put("dry_run", true);
        rows(plan.lines(), reply.putArray("rows"));
        return reply;
      }
      if (isNew) {
        var _ = plan(call, request, first, turn); // A refusal must leave it at version 0.
      }
      boolean installedRules = isNew && Load.installFirstRules(call, first.program());
      return save(call, request, turn).put("installed_rules", installedRules);
    } catch (ImportRefusedException e) {
      throw Refusal.invalid(String.valueOf(e.getMessage()));
    } catch (StaleException | UncheckedIOException e) {
      throw Thread.interrupted()
          ? call.exchange().whyInterrupted()
          : Refusal.unavailable("the import was not saved; send it again: " + e.getMessage());
    }
  }

  private ObjectNode save(Call call, Import request, LoadTurn turn) throws InterruptedException {
    try (WriteHold hold = call.copy().holdWrites(request.tables().allThatAreRead())) {
      Snapshot before = call.latest();
      Outcome plan = plan(call, request, before, turn);
      try (Staging staging = LoadRoutes.stage(call, before.program(), turn)) {
        plan.edits().putIn(staging);
        Write write = staging.compareWith(before, _ -> {}).toWrite(OptionalLong.empty(), _ -> {});
        return summary(plan, Load.await(hold.write(write)));
      }
    }
  }

  private Outcome plan(Call call, Import request, Snapshot before, LoadTurn turn) {
    Set<String> members =
        directory.get().peers().stream().map(peer -> peer.name().toString()).collect(toSet());
    return Fuel.paidBy(
        (_, bytes) -> {
          call.exchange().memory().reserve(bytes);
          turn.checkWanted();
        },
        () -> ImportPlan.of(request, before, call.peer().name().toString(), members));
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
