package org.peerlog.bench.command;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.peerlog.bench.report.Figures;
import org.peerlog.bench.report.Sample;
import org.peerlog.keelworks.Guard;
import org.peerlog.keelworks.graph.Parts;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The other questions that must stay fast, each asked alone. */
@Command(name = "guards", description = "Each guard's wait, and its data moved.")
public final class Guards extends Scenario {
  @Option(names = "--only", split = ",", description = "Any of: ${COMPLETION-CANDIDATES}.")
  List<Guard> guards = List.of(Guard.values());

  @Option(names = "--repeats", description = "Questions of each kind. Default: 5.")
  int repeats = 5;

  @Option(
      names = "--passes",
      description = "Over the same questions; the first finds cold code. Default: 1.")
  int passes = 1;

  @Option(names = "--tier", description = "The airframes' size, from 6 to 12. Default: 8.")
  int tier = Guard.AIRFRAME_TIER;

  @Override
  void measure(Session session, Figures figures) throws IOException, InterruptedException {
    if (tier < 1 || tier > Parts.TOP_TIER) {
      throw new IllegalArgumentException("--tier is from 1 to " + Parts.TOP_TIER);
    }
    var rows = new ArrayList<Figures>();
    for (int pass = 1; pass <= passes; pass++) {
      askAll(session, pass, rows);
    }
    figures.put("guards", rows);
  }

  private void askAll(Session session, int pass, List<Figures> rows)
      throws IOException, InterruptedException {
    for (Guard guard : guards) {
      if (session.world().hasStandardRules() && !guard.isAudit()) {
        System.err.println("left out, since it needs the members' own rules: " + guard.id());
        continue;
      }
      List<Sample> samples =
          session.oneByOne(
              IntStream.range(0, repeats)
                  .mapToObj(n -> guard.ask(session.world(), tier, n))
                  .toList());
      rows.add(
          new Figures().put("name", guard.id()).put("pass", pass).waits(samples).work(samples));
    }
  }
}
