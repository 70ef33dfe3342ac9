package org.peerlog.bench.command;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.peerlog.bench.check.ExpectedTraces;
import org.peerlog.bench.report.Figures;
import org.peerlog.bench.report.Printer;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.Cluster;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.Verdict;
import org.peerlog.keelworks.Lots;
import org.peerlog.keelworks.Paperwork;
import org.peerlog.keelworks.Practice;
import org.peerlog.keelworks.graph.Parts;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Asks for the largest member's portfolio, screen and recalls in turn, over the same products. */
@Command(
    name = "traces",
    description = "Adds lots to a new system, which then suits no other scenario, and times them.")
public final class Traces extends TestbedCommand {
  @Option(names = "--products", description = "At most. Default: 5000.")
  int products = 5000;

  @Option(names = "--serials", description = "Shipped, of all products. Default: 100000.")
  int serials = 100_000;

  @Option(names = "--passes", description = "The first finds cold code. Default: 5.")
  int passes = 5;

  @Option(names = "--fresh", description = "Use no kept tables.")
  boolean fresh;

  private long wrong;

  @Override
  public Integer call() throws IOException {
    Testbed testbed = Testbed.open(folder);
    if (!testbed.world().hasStandardRules()) {
      throw new IllegalArgumentException("this needs a system with the standard rules");
    }
    var lots = new Lots(testbed.world(), products, serials);
    ExpectedTraces screen = ExpectedTraces.screen(lots);
    ExpectedTraces recalls = ExpectedTraces.recalls(lots);
    var rows = new ArrayList<Figures>();
    try (Cluster cluster = Cluster.read(folder)) {
      List<String> peers = testbed.world().peers();
      for (int peer = 0; peer < peers.size(); peer++) {
        load(lots, peer, cluster.owner(peers.get(peer)));
      }
      PeerClient seller = cluster.auditor(peers.get(Lots.SELLER));
      for (int pass = 1; pass <= passes; pass++) {
        for (String form : List.of("portfolio", "screen", "recalls")) {
          var figures = new Figures().put("name", form).put("pass", pass);
          rows.add(ask(testbed, seller, form, form.equals("recalls") ? recalls : screen, figures));
        }
      }
    }
    Figures all = Testbed.describe("traces", testbed.setup()).put("forms", rows);
    Printer.print(all.put("products", lots.products().size()).put("wrong", wrong), System.out);
    return wrong == 0 ? 0 : Scenario.WRONG_ANSWER;
  }

  private static void load(Lots lots, int peer, PeerClient owner) throws IOException {
    if (!owner.ask("?- restricted(_, _, _).").rows().isEmpty()) {
      return;
    }
    if (peer == Lots.SELLER) {
      var listed = new Changes();
      lots.products().forEach((long product) -> listed.add("product", Parts.name(product)));
      owner.write(listed);
    }
    for (Lots.Table table : Lots.Table.values()) {
      var csv = new StringBuilder(table.header).append('\n');
      lots.write(peer, table, csv::append);
      byte[] bytes = csv.toString().getBytes(US_ASCII);
      owner.load(table.name().toLowerCase(Locale.ROOT), () -> new ByteArrayInputStream(bytes));
    }
  }

  /** A portfolio reads the same parts as a screen. The scenario {@code night} checks its rows. */
  private Figures ask(
      Testbed testbed, PeerClient seller, String form, ExpectedTraces expected, Figures figures)
      throws IOException {
    var today = LocalDate.parse(Paperwork.iso(Practice.TODAY));
    Query query = Query.ofForm(form).on(today).fresh(fresh).within(Duration.ofMinutes(2));
    Duration before = cpuTime(testbed);
    Answer answer = seller.ask(form.equals("screen") ? query.with("topic", Lots.TOPIC) : query);
    double cpuMillis = cpuTime(testbed).minus(before).toMillis();
    Verdict.Stats stats = answer.requireComplete().stats();
    if (!form.equals("portfolio") && !findingsIn(answer).equals(expected.findings())) {
      wrong++;
    }
    return figures
        .put("subgoals", expected.subgoals())
        .put("rows", stats.rows())
        .put("ms", stats.elapsedMillis())
        .put("cpu_ms", cpuMillis)
        .put("cpu_us_per_subgoal", 1000 * cpuMillis / expected.subgoals())
        .put("confirmed", answer.requireComplete().json().at("/stats/confirmed").asLong())
        .put("facts_read", stats.factsRead())
        .put("bytes", stats.bytes());
  }

  private static Set<List<String>> findingsIn(Answer answer) {
    Set<List<String>> findings = new HashSet<>();
    List<String> columns = answer.columns();
    for (List<Object> row : answer.rows()) {
      List<String> cells = new ArrayList<>();
      for (String column : List.of("Product", "Lot", "Part", "PartLot", "Status")) {
        cells.add(columns.contains(column) ? row.get(columns.indexOf(column)).toString() : "*");
      }
      int list = columns.indexOf("Products");
      for (String product : (list < 0 ? cells.getFirst() : "" + row.get(list)).split(", ", -1)) {
        cells.set(0, product);
        findings.add(List.copyOf(cells));
      }
    }
    return findings;
  }

  private static Duration cpuTime(Testbed testbed) {
    return testbed.deployment().processes().values().stream()
        .flatMap(List::stream)
        .flatMap(pid -> ProcessHandle.of(pid).stream())
        .map(process -> process.info().totalCpuDuration().orElse(Duration.ZERO))
        .reduce(Duration.ZERO, Duration::plus);
  }
}
