package org.peerlog.server.http.load;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Future;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.LoadLimits;
import org.peerlog.peer.store.load.Section;
import org.peerlog.peer.store.load.Staging;
import org.peerlog.server.http.exchange.BodyStream;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.Exchange;
import org.peerlog.server.http.exchange.FairSemaphore;
import org.peerlog.server.http.exchange.HttpLimits;
import org.peerlog.server.http.exchange.Json;
import org.peerlog.server.http.exchange.Refusal;
import org.peerlog.server.http.exchange.TextBody;
import org.peerlog.server.http.format.CsvRows;
import org.peerlog.server.http.format.LoadLines;
import org.peerlog.supply.feed.FileEnd;
import org.peerlog.supply.feed.Identifiers;
import org.peerlog.supply.feed.SectionOptions;
import org.peerlog.supply.gate.LoadOptions;
import org.peerlog.supply.gate.StandardTables;
import org.peerlog.supply.gate.UploadMerge;
import org.peerlog.supply.gate.WayIn;

/** The routes that upload facts, and the one that says how far they have got. */
public final class LoadRoutes {
  interface BodyReader {
    void read(InputStream body, Staging staging, LongConsumer onProgress) throws IOException;

    /** Adds what it has to say of the body to the load's report. */
    default ObjectNode amend(ObjectNode report) {
      return report;
    }
  }

  private final Supplier<Directory> directory;
  private final FairSemaphore uploads;
  private final Duration longestPause;
  private final Set<LoadProgress> underWay = ConcurrentHashMap.newKeySet();

  public LoadRoutes(Supplier<Directory> directory, HttpLimits limits) {
    this.directory = directory;
    this.uploads = new FairSemaphore(limits.uploads());
    this.longestPause = limits.uploadPause();
  }

  public Future<?> load(Call call) {
    return start(call, optionsOf(call), rulesOf(call), LoadRoutes::readLines);
  }

  public Future<?> loadFiles(Call call) {
    String query = Objects.requireNonNullElse(call.exchange().request().query(), "");
    List<String> parameters = new ArrayList<>(List.of(query.split("&", -1)));
    boolean isSync = parameters.remove("mode=sync");
    if (isSync == parameters.remove("mode=load")) {
      throw Refusal.invalid("give either mode=sync or mode=load").with("rows", 0);
    }
    LoadOptions options = LoadOptions.of(String.join("&", parameters));
    Section.Mode mode = isSync ? Section.Mode.REPLACE : Section.Mode.ADD;
    return start(
        call,
        options,
        rulesOf(call),
        new FileLoad(call, directory.get(), mode, options.isDryRun()));
  }

  /** A peer that has never been written is taken to have the standard rules. */
  static Supplier<Program> rulesOf(Call call) {
    Snapshot latest = call.latest();
    return () -> latest.version() == 0 ? Program.parse(StandardRules.text()) : latest.program();
  }

  public Future<?> addCsv(Call call) {
    return csv(call, Section.Mode.ADD);
  }

  public Future<?> replaceWithCsv(Call call) {
    return csv(call, Section.Mode.REPLACE);
  }

  public Future<?> progress(Call call) {
    ObjectNode reply = Json.object();
    ArrayNode loads = reply.putArray("loads");
    underWay.stream()
        .filter(load -> load.peer() == call.peer().id())
        .forEach(load -> loads.add(load.toJson()));
    return call.exchange().reply(reply);
  }

  private static LoadOptions optionsOf(Call call) {
    return LoadOptions.of(call.exchange().request().query());
  }

  private Future<?> csv(Call call, Section.Mode mode) {
    String name = call.exchange().pathParameter("relation");
    Program rules = call.latest().program();
    Declaration declaration = FactRows.declaration(rules, name);
    if (declaration == null) {
      throw Refusal.notFound(
              name + " is not a stored relation; declare it in the rules, with .decl")
          .with("rows", 0);
    }
    var text = new TextBody(call.exchange());
    BodyReader reader =
        (body, staging, onProgress) -> {
          staging.begin(new Section(name, mode));
          var csv = new CsvRows(text.asUtf8(body), declaration.columns());
          Value[] first = null;
          Value[] last = null;
          while (csv.nextRow() instanceof Value[] row) {
            staging.add(row, csv.line());
            onProgress.accept(staging.rows());
            first = first == null ? row : first;
            last = row;
          }
          if (last != null && csv.lacksLineEnd() && name.equals(StandardTables.BOM)) {
            var options = Map.of(SectionOptions.ENDS_INSIDE, last[0].toString());
            staging.begin(new Section(name, mode, Map.of(), "", options));
          }
          if (StandardRules.RELATIONS.contains(name)) {
            var end =
                FileEnd.of(
                    first,
                    Stream.ofNullable(last),
                    List.of(),
                    csv.lacksLineEnd(),
                    /* isVouchedFor= */ false);
            staging.begin(new Section(name, mode, Map.of(), "", end.asOptions()));
          }
        };
    return start(call, optionsOf(call).by(WayIn.CSV), () -> rules, reader);
  }

  private static void readLines(InputStream body, Staging staging, LongConsumer onProgress)
      throws IOException {
    var lines = new LoadLines(body, staging);
    try {
      while (lines.readNext()) {
        onProgress.accept(staging.rows());
      }
    } catch (InvalidException e) {
      throw Refusal.of(e).with(lines.place());
    }
  }

  private Future<?> start(
      Call call, LoadOptions options, Supplier<Program> rules, BodyReader reader) {
    Exchange exchange = call.exchange();
    var turn = new LoadTurn(exchange, uploads);
    var body = new BodyStream(exchange, longestPause, turn::waitedForClient);
    var progress = new LoadProgress(call.peer().id(), options.id());
    return exchange
        .onOwnThread(
            () -> {
              underWay.add(progress);
              Load load = null;
              try (turn;
                  var staging = stage(call, options, rules.get(), turn)) {
                LongConsumer onRows = progress::reached;
                reader.read(body, staging, onRows.andThen(turn::received));
                load =
                    new Load(
                        call, directory.get(), options, staging, progress, turn, new UploadMerge());
                return reader.amend(load.run());
              } catch (IOException | RuntimeException e) {
                Refusal refusal = refusal(e, exchange);
                throw load != null && load.isInDoubt() ? refusal : refusal.with("rows", 0);
              } finally {
                underWay.remove(progress);
              }
            })
        .compose(report -> Load.reply(exchange, report));
  }

  /** What is bound to be refused is refused before the rows are sent. */
  private static Staging stage(Call call, LoadOptions options, Program rules, LoadTurn turn) {
    var _ = Load.latestIfAt(options.ifVersion(), call);
    return stage(call, rules, turn);
  }

  static Staging stage(Call call, Program rules, LoadTurn turn) {
    var staging =
        new Staging(
            rules,
            call.copy().scratchFolder(),
            call.exchange().memory(),
            LoadLimits.DEFAULTS,
            () -> {
              turn.checkWanted();
              if (turn.isLong()) {
                call.copy().expectLoad();
              }
            });
    if (StandardTables.underlie(rules)) {
      staging.normalizeBy(Identifiers::normalized);
    }
    return staging;
  }

  static Refusal refusal(Exception failure, Exchange exchange) {
    return switch (failure) {
      case CharacterCodingException e -> TextBody.notInItsCharset(e);
      case IOException _ -> Refusal.invalid("the upload was cut short; send it again");
      case UncheckedIOException _ when Thread.interrupted() -> exchange.whyInterrupted();
      case UncheckedIOException e ->
          Refusal.unavailable(
              "the load was not saved: " + requireNonNull(e.getCause()).getMessage());
      default -> Refusal.of(failure);
    };
  }
}
