package org.peerlog.server.http.load;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Future;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Comparison;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.Staging;
import org.peerlog.server.http.exchange.BodyStream;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.Exchange;
import org.peerlog.server.http.exchange.FairSemaphore;
import org.peerlog.server.http.exchange.HttpLimits;
import org.peerlog.server.http.exchange.Json;
import org.peerlog.server.http.exchange.Refusal;
import org.peerlog.server.http.format.ImportRequest;
import org.peerlog.supply.bills.Edits;
import org.peerlog.supply.bills.Import;
import org.peerlog.supply.bills.ImportPlan;
import org.peerlog.supply.bills.ImportPlan.Importer;
import org.peerlog.supply.bills.ImportPlan.Outcome;
import org.peerlog.supply.bills.ImportRefusedException;
import org.peerlog.supply.bills.Line;
import org.peerlog.supply.bills.Remarks;
import org.peerlog.supply.gate.LoadNotes;
import org.peerlog.supply.gate.LoadOptions;
import org.peerlog.supply.gate.LoadRequest;
import org.peerlog.supply.gate.Merge;
import org.peerlog.supply.gate.StandardTables;

/**
 * Saves bills of materials as one version: a {@link Load} whose rows an {@link ImportPlan} gives.
 */
public final class ImportRoute {
  /** A line in a dry run's reply, which shares its names with the request. */
  private static final int ROW_BYTES = 240;

  private final Supplier<Directory> directory;
  private final FairSemaphore uploads;
  private final Duration patience;

  public ImportRoute(Supplier<Directory> directory, HttpLimits limits) {
    this.directory = directory;
    this.uploads = new FairSemaphore(limits.uploads());
    this.patience = limits.patience();
  }

  public Future<?> importBills(Call call) {
    Exchange exchange = call.exchange();
    var turn = new LoadTurn(exchange, uploads);
    var body = new BodyStream(exchange, patience, turn::waitedForClient);
    return exchange
        .onOwnThread(() -> run(call, body, turn))
        .compose(reply -> Load.reply(exchange, reply));
  }

  private ObjectNode run(Call call, InputStream body, LoadTurn turn) throws InterruptedException {
    try (turn;
        Staging staging = LoadRoutes.stage(call, LoadRoutes.rulesOf(call).get(), turn)) {
      Import documents = ImportRequest.read(body, turn, turn::received);
      var options =
          LoadOptions.ofImport(documents.dryRun(), documents.force(), documents.skipped());
      var merge = new ImportMerge(documents, call.exchange());
      try {
        return merge.reply(
            new Load(
                    call,
                    directory.get(),
                    options,
                    staging,
                    new LoadProgress(call.peer().id(), ""),
                    turn,
                    merge)
                .run(),
            call.exchange().memory());
      } catch (Refusal e) {
        throw e.details().has("problems") ? merge.refusal(e.details()) : e;
      }
    } catch (ImportRefusedException e) {
      throw Refusal.invalid(String.valueOf(e.getMessage()));
    } catch (IOException | RuntimeException e) {
      throw LoadRoutes.refusal(e, call.exchange());
    }
  }

  private static final class ImportMerge implements Merge {
    /** Stands for the plan's objections among the gate's, which would cut them short. */
    private static final String OBJECTS = "the import has objections";

    private final Import documents;
    private final Exchange exchange;

    /** Of the latest attempt. */
    private @Nullable Outcome plan;

    ImportMerge(Import documents, Exchange exchange) {
      this.exchange = exchange;
      this.documents = documents;
    }

    @Override
    public void merge(LoadRequest request, Staging attempt, Snapshot before) {
      Set<String> members = request.members().stream().map(Value::toString).collect(toSet());
      var importer = new Importer(request.self().toString(), members, request.maySeeStoredValues());
      var edits = new Edits(attempt);
      try {
        plan = ImportPlan.of(documents, importer, before, edits);
      } catch (ImportRefusedException e) { // It has no counts, but may rest on stored rows.
        exchange.noteMatches(new Exchange.Matches(StandardTables.BOM, before.version(), 0, 0));
        throw e;
      }
      edits.stage();
    }

    @Override
    public void check(LoadRequest request, Comparison staged, LoadNotes notes) {
      if (!requireNonNull(plan).remarks().missingOptions().isEmpty()) {
        notes.problem((Origin) null, OBJECTS);
      }
    }

    /** One message with the plan's objections and the gate's, and every option that they need. */
    ImportRefusedException refusal(JsonNode verdict) {
      Remarks remarks = requireNonNull(plan).remarks();
      List<String> reasons = new ArrayList<>(remarks.objections());
      messages(verdict, "problems")
          .filter(message -> !message.equals(OBJECTS))
          .forEach(reasons::add);
      String needs = verdict.path("needs").asText();
      Stream.of(Check.values())
          .filter(check -> needs.contains(check.toString()))
          .forEach(remarks::fail);
      String options = remarks.missingOptions();
      if (!options.isEmpty()) {
        reasons.add("To import it as it is, use " + options + ".");
      }
      return new ImportRefusedException(String.join("\n", reasons));
    }

    private static Stream<String> messages(JsonNode report, String kind) {
      long more = report.path("more_" + kind).asLong();
      return Stream.concat(
          report.path(kind).valueStream().map(note -> note.path("message").asText()),
          more == 0 ? Stream.empty() : Stream.of("There are %d more %s.".formatted(more, kind)));
    }

    ObjectNode reply(ObjectNode report, MemoryAccount memory) {
      Outcome outcome = requireNonNull(plan);
      ObjectNode reply =
          Json.object()
              .put("version", report.path("version").asLong())
              .put("parts", outcome.parts())
              .put("lines", outcome.lines().size())
              .put("added", outcome.added())
              .put("removed", outcome.removed());
      Stream.concat(
              outcome.remarks().objections().stream(),
              Stream.concat(outcome.remarks().notes().stream(), messages(report, "warnings")))
          .forEach(reply.putArray("notes")::add);
      if (!documents.dryRun()) {
        return reply.put("installed_rules", report.path("installed_rules").asBoolean());
      }
      memory.reserve((long) ROW_BYTES * outcome.lines().size());
      ArrayNode rows = reply.put("dry_run", true).putArray("rows");
      for (Line line : outcome.lines()) {
        rows.addArray()
            .add(line.assembly())
            .add(line.part())
            .add(line.supplier())
            .add(line.quantity().toPlainString());
      }
      return reply;
    }
  }
}
