package org.peerlog.bench.command;

import static java.util.Comparator.comparingDouble;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.peerlog.bench.report.Figures;
import org.peerlog.bench.report.Sample;
import org.peerlog.keelworks.Ask;
import org.peerlog.keelworks.Audits;
import org.peerlog.keelworks.Guard;
import org.peerlog.keelworks.graph.Parts;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Lone audits of the subjects whose answers come nearest to each size; each is asked once. */
@Command(name = "sizes", description = "The wait by the size of the answer, unloaded.")
public final class Sizes extends Scenario {
  @Option(names = "--rows", split = ",", description = "Default: 1000,50000,1000000.")
  List<Integer> sizes = List.of(1_000, 50_000, 1_000_000);

  @Option(names = "--repeats", description = "Subjects of each size. Default: 5.")
  int repeats = 5;

  private record Candidate(Ask ask, long rows) {}

  @Override
  void measure(Session session, Figures figures) throws IOException, InterruptedException {
    var candidates = new ArrayList<Candidate>();
    for (int tier = Audits.LOWEST_TIER; tier <= Parts.TOP_TIER; tier++) {
      int of = tier;
      candidates.addAll(
          IntStream.range(0, repeats * (1 + 4 * (Parts.TOP_TIER - tier)))
              .parallel()
              .mapToObj(n -> Guard.AUDIT.ask(session.world(), of, n))
              .map(ask -> new Candidate(ask, session.expect(ask).digest().rows()))
              .toList());
    }
    var rows = new ArrayList<Figures>();
    for (int size : sizes) {
      candidates.sort(comparingDouble(each -> Math.abs(Math.log((double) each.rows / size))));
      List<Sample> samples =
          session.oneByOne(candidates.stream().limit(repeats).map(Candidate::ask).toList());
      rows.add(new Figures().put("name", size + " rows").waits(samples).work(samples));
    }
    figures.put("sizes", rows);
  }
}
