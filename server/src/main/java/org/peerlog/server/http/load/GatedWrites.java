package org.peerlog.server.http.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Future;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.store.ConflictException;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.StaleException;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.store.entry.Preparer;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Comparison;
import org.peerlog.peer.store.load.Section;
import org.peerlog.peer.store.load.Staging;
import org.peerlog.peer.trust.Keys;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.Exchange;
import org.peerlog.server.http.exchange.FairSemaphore;
import org.peerlog.server.http.exchange.Json;
import org.peerlog.supply.feed.Identifiers;
import org.peerlog.supply.gate.LoadOptions;
import org.peerlog.supply.gate.LoadRequest;
import org.peerlog.supply.gate.Merge;
import org.peerlog.supply.gate.SlipGate;
import org.peerlog.supply.gate.StandardTables;
import org.peerlog.supply.gate.UploadMerge;
import org.peerlog.supply.gate.WayIn;

/** Takes the writes that arrive whole, of single facts or of rules, through a {@link Load}. */
public final class GatedWrites {
  /** So few leave no file that would be slow to delete on the event loop. */
  private static final int FEW_ROWS = 100;

  private final Supplier<Directory> directory;
  private final WriteQueue queue = new WriteQueue();

  public GatedWrites(Supplier<Directory> directory) {
    this.directory = directory;
  }

  /** Gives the reply. Facts that no audit reads go straight to the store. */
  public Future<ObjectNode> save(Call call, Write.Facts facts) {
    LoadOptions options =
        LoadOptions.of(call.exchange().request().query()).by(WayIn.FACTS, facts.ifVersion());
    Program rules = call.latest().program();
    if (needsTheGate(rules, facts.add()) || needsTheGate(rules, facts.remove())) {
      return judgeAndSave(call, facts, options);
    }
    var unjudged = new Write.Facts(facts.remove(), facts.add(), options.ifVersion(), rules);
    return call.exchange()
        .await(call.copy().write(unjudged))
        .map(version -> Json.object().put("version", version))
        .recover(
            failure ->
                Load.causeOf(failure) instanceof StaleException
                    ? judgeAndSave(call, facts, options)
                    : Future.failedFuture(failure));
  }

  private static boolean needsTheGate(Program rules, Map<String, List<Value[]>> rows) {
    return SlipGate.guards(rules, rows.keySet())
        || (StandardTables.underlie(rules)
            && rows.values().stream()
                .flatMap(List::stream)
                .flatMap(Arrays::stream)
                .anyMatch(value -> !Identifiers.normalized(value).equals(value)));
  }

  private Future<ObjectNode> judgeAndSave(Call call, Write.Facts facts, LoadOptions options) {
    return run(
        call,
        options,
        new UploadMerge(),
        staging -> {
          stage(facts.remove(), Section.Mode.REMOVE, staging);
          stage(facts.add(), Section.Mode.ADD, staging);
        });
  }

  private static void stage(Map<String, List<Value[]>> relations, Section.Mode mode, Staging into) {
    relations.forEach(
        (name, rows) -> {
          into.begin(new Section(name, mode));
          for (int i = 0; i < rows.size(); i++) {
            into.add(rows.get(i), i + 1L);
          }
        });
  }

  /**
   * Gives the reply.
   *
   * @param parsed the rules of that write
   * @param ifRules the SHA-256 of the only program that it may replace; null for any
   */
  public Future<ObjectNode> install(
      Call call, Write.Rules write, Program parsed, @Nullable String ifRules, LoadOptions options) {
    if (ifRules != null || (!write.afresh() && StandardTables.underlie(parsed))) {
      return run(call, options, new Install(call, write, parsed, ifRules), _ -> {});
    }
    return options.isDryRun()
        ? Future.succeededFuture(Json.object())
        : call.exchange()
            .await(call.copy().write(write))
            .map(version -> Json.object().put("version", version));
  }

  private record Install(Call call, Write.Rules write, Program parsed, @Nullable String ifRules)
      implements Merge {
    @Override
    public void merge(LoadRequest request, Staging attempt, Snapshot before) {
      if (ifRules != null
          && !ifRules.equals(Keys.sha256(before.program().source().getBytes(UTF_8)))) {
        throw new ConflictException(
            "the rules have changed since you read them; read them again",
            Load.await(call.copy().acknowledgedVersion()));
      }
      Preparer.rehearse(write, before);
    }

    @Override
    public Program rulesAfter(Snapshot before) {
      return parsed;
    }

    @Override
    public Write toWrite(Comparison staged, OptionalLong ifVersion, LongConsumer onProgress) {
      return SlipGate.keepsLostLines(staged)
          ? staged.toWrite(write.ifVersion(), onProgress)
          : write.basedOn(staged.basis());
    }

    /** The lines are kept first. If the rules then fail to follow, no lot has lost anything. */
    @Override
    public @Nullable LongFunction<Write> sequel(Comparison staged) {
      if (!SlipGate.keepsLostLines(staged)) {
        return null;
      }
      Write.Basis judged = staged.basis();
      return version ->
          new Write.Rules(
              write.source(),
              write.ifVersion().isPresent() ? OptionalLong.of(version) : OptionalLong.empty(),
              write.afresh(),
              write.guard(),
              judged.heldUntil(version));
    }
  }

  private Future<ObjectNode> run(
      Call call, LoadOptions options, Merge merge, Consumer<Staging> addRows) {
    return queue.inTurn(call, () -> start(call, options, merge, addRows));
  }

  private Future<ObjectNode> start(
      Call call, LoadOptions options, Merge merge, Consumer<Staging> addRows) {
    Exchange exchange = call.exchange();
    // Its body is bounded, so it waits for no upload's turn.
    var turn = new LoadTurn(exchange, new FairSemaphore(1));
    Staging staging = LoadRoutes.stage(call, call.latest().program(), turn);
    var load = new AtomicReference<Load>();
    return exchange
        .beginOnOwnThread(
            helper -> {
              boolean isBegun = false;
              try (turn) {
                addRows.accept(staging);
                turn.received(staging.rows());
                var progress = new LoadProgress(call.peer().id(), options.id());
                load.set(new Load(call, directory.get(), options, staging, progress, turn, merge));
                isBegun = options.way() == WayIn.FACTS && staging.rows() <= FEW_ROWS;
                return isBegun ? load.get().begin(helper) : completedFuture(load.get().run());
              } catch (RuntimeException e) {
                throw LoadRoutes.refusal(e, exchange);
              } finally {
                if (!isBegun) {
                  staging.close();
                }
              }
            })
        .recover(
            failure ->
                Load.causeOf(failure) instanceof StaleException
                    ? exchange.onOwnThread(() -> resume(load.get(), exchange))
                    : Future.failedFuture(failure))
        .map(GatedWrites::brief)
        .andThen(_ -> staging.close());
  }

  private static ObjectNode resume(Load load, Exchange exchange) throws InterruptedException {
    try {
      return load.run();
    } catch (RuntimeException e) {
      throw LoadRoutes.refusal(e, exchange);
    }
  }

  private static ObjectNode brief(ObjectNode report) {
    return report.path("warnings").isEmpty()
        ? report.retain("version")
        : report.retain("version", "warnings", "more_warnings");
  }
}
