package org.peerlog.bench.command;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.peerlog.bench.drive.Driver;
import org.peerlog.bench.drive.Parallel;
import org.peerlog.bench.drive.Setup;
import org.peerlog.bench.drive.Shell;
import org.peerlog.bench.report.Figures;
import org.peerlog.bench.report.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Loads several systems once, and measures them in turn on the same cores. */
@Command(name = "compare", description = "Peerlog and its rivals in turn, in one table.")
public final class Compare implements Callable<Integer> {
  /** The table's rows: each figure's name in the JSON, and its label. */
  private static final List<Map.Entry<String, String>> ROWS =
      List.of(
          Map.entry("peak_rate", "peak audits/s, p99 <= 1 s"),
          Map.entry("peak_p99_ms", "  its p99, ms"),
          Map.entry("capacity", "saturated audits/s"),
          Map.entry("cpu_us_per_row", "  CPU us a row"),
          Map.entry("cache_hit_percent", "  cache hits, %"),
          Map.entry("plain_capacity", "plain query: audits/s"),
          Map.entry("plain_cpu_us_per_row", "  CPU us a row"),
          Map.entry("no_writes_capacity", "no writes: audits/s"),
          Map.entry("no_writes_cpu_us_per_row", "  CPU us a row"),
          Map.entry("fresh_capacity", "fresh subjects: audits/s"),
          Map.entry("fresh_cpu_us_per_row", "  CPU us a row"),
          Map.entry("fresh_cache_hit_percent", "  cache hits, %"),
          Map.entry("fresh_never_asked", "  share never asked"),
          Map.entry("small_capacity", "small audits: audits/s"),
          Map.entry("small_cpu_ms_per_audit", "  CPU ms an audit"),
          Map.entry("common_p50_ms", "common rate: p50, ms"),
          Map.entry("common_p99_ms", "  p99, ms"));

  private static final int PORTS_PER_SYSTEM = 100;

  @Parameters(paramLabel = "DIR", description = "Holds the systems, which a later run uses again.")
  Path folder = Path.of("");

  @Mixin SetupOptions options = new SetupOptions();

  @Option(
      names = "--rivals",
      split = ",",
      arity = "0..*",
      description = "Default: postgres,neo4j. With no value, none.")
  List<Setup.Kind> rivals = List.of(Setup.Kind.POSTGRES, Setup.Kind.NEO4J);

  @Option(names = "--old", paramLabel = "LAUNCHER", description = "An older Peerlog to run too.")
  @Nullable Path oldLauncher;

  @Option(names = "--turns", description = "Of each system; 0 only loads them. Default: 3.")
  int turns = 3;

  @Option(names = "--seconds", description = "Of each trial; a turn has six or more. Default: 5.")
  double seconds = 5;

  @Option(names = "--warm-up", description = "Seconds, for each system. Default: 90.")
  double warmUp = 90;

  @Option(names = "--common-rate", description = "At which waits are compared. Default: 100.")
  double commonRate = 100;

  @Option(names = "--writes", description = "Writes a second, in all. Default: 1000.")
  double writes = 1000;

  private final long startNanos = System.nanoTime();
  private final Map<String, Testbed> testbeds = new LinkedHashMap<>();
  private final List<Contender> contenders = new CopyOnWriteArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Files.createDirectories(folder);
    add("peerlog", Setup.Kind.PEERLOG, Testbed.usualLauncher());
    if (oldLauncher != null) {
      add("old", Setup.Kind.PEERLOG, oldLauncher);
    }
    for (Setup.Kind rival : rivals) {
      add(rival.name().toLowerCase(Locale.ROOT), rival, Testbed.usualLauncher());
    }
    Runtime.getRuntime().addShutdownHook(new Thread(this::stopAll));
    Parallel.sum(List.copyOf(testbeds.keySet()), testbeds.size(), this::load);
    if (turns == 0) {
      return 0;
    }
    connectAndFreeze();
    for (int turn = 1; turn <= turns; turn++) {
      for (Contender contender : contenders) {
        takeTurn(contender);
      }
      System.out.println(table());
    }
    long wrong = contenders.stream().mapToLong(Contender::wrong).sum();
    System.out.println(
        wrong + " wrong answers. All figures are in " + folder.resolve("turns.jsonl"));
    return wrong == 0 ? 0 : Scenario.WRONG_ANSWER;
  }

  private void add(String name, Setup.Kind kind, Path launcher) throws IOException {
    Path own = folder.resolve(name);
    Setup wanted = options.toSetup(kind, PORTS_PER_SYSTEM * testbeds.size());
    Testbed testbed =
        Setup.existsIn(own) ? Testbed.open(own, launcher) : Testbed.create(own, wanted, launcher);
    if (!testbed.setup().isAlike(wanted)) {
      throw new IOException(own + " was made with other options; give the same, or delete it");
    }
    testbeds.put(name, testbed);
  }

  private long load(String name) throws IOException {
    Testbed testbed = requireNonNull(testbeds.get(name));
    testbed.deployment().start();
    long facts = testbed.deployment().load(null);
    note(name + " is loaded");
    return facts;
  }

  private void connectAndFreeze() throws IOException {
    if (options.cpus != null) {
      Shell.keepOff(options.cpus);
    }
    var conditions = new Driver.Conditions(writes, Scenario.seconds(10));
    long stream = System.currentTimeMillis() / 1000;
    for (var entry : testbeds.entrySet()) {
      Testbed testbed = entry.getValue();
      var session = new Session(testbed, testbed.deployment().connect(), conditions, stream);
      contenders.add(new Contender(entry.getKey(), testbed, session));
      contenders.getLast().setFrozen(true);
    }
  }

  /** Even a warm system gets a second, in which it does whatever fell due while it was frozen. */
  private void takeTurn(Contender contender) throws IOException, InterruptedException {
    contender.setFrozen(false);
    contender.warmUp(Scenario.seconds(contender.turns.isEmpty() ? warmUp : 1));
    Figures figures = contender.takeTurn(Scenario.seconds(seconds), commonRate);
    contender.setFrozen(true);
    String line = Json.MAPPER.writeValueAsString(figures) + "\n";
    Files.writeString(folder.resolve("turns.jsonl"), line, CREATE, APPEND);
    note(contender.name + " has had turn " + contender.turns.size());
  }

  /** A column for each system, whose cells give its turns in order. */
  private String table() {
    List<StringBuilder> lines = new ArrayList<>(List.of(new StringBuilder(" ".repeat(26))));
    ROWS.forEach(row -> lines.add(new StringBuilder("%-26s".formatted(row.getValue()))));
    for (Contender contender : contenders) {
      List<String> cells = new ArrayList<>(List.of(contender.name));
      for (var row : ROWS) {
        cells.add(
            contender.turns.stream()
                .map(turn -> brief(turn.asMap().get(row.getKey())))
                .collect(joining(" / ")));
      }
      int width = cells.stream().mapToInt(String::length).max().orElseThrow();
      for (int i = 0; i < cells.size(); i++) {
        lines.get(i).repeat(' ', width + 3 - cells.get(i).length()).append(cells.get(i));
      }
    }
    return String.join("\n", lines);
  }

  private static String brief(@Nullable Object figure) {
    return figure instanceof Number number
        ? String.format(
            Locale.ROOT, number.doubleValue() < 20 ? "%.2f" : "%.0f", number.doubleValue())
        : "-";
  }

  private void note(String event) {
    System.err.printf("%4.0f s  %s%n", (System.nanoTime() - startNanos) / 1e9, event);
  }

  private void stopAll() {
    try {
      for (Contender contender : contenders) {
        contender.setFrozen(false);
      }
      Parallel.sum(
          List.copyOf(testbeds.values()),
          testbeds.size(),
          testbed -> {
            testbed.stop();
            return 1;
          });
    } catch (IOException e) {
      System.err.println("could not stop the systems in " + folder + ": " + e.getMessage());
    }
  }
}
