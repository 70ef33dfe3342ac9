package org.peerlog.bench.command;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.bench.drive.Schedule;
import org.peerlog.bench.peerlog.PeerlogDeployment;
import org.peerlog.bench.report.Figures;
import org.peerlog.bench.report.Result;
import org.peerlog.bench.report.Sample;
import org.peerlog.keelworks.Ask;
import org.peerlog.keelworks.Guard;
import org.peerlog.keelworks.graph.Parts;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** All audits go to one origin, and every few seconds one of them is very large. */
@Command(name = "small-origin", description = "Whether a large answer holds up an origin's others.")
public final class SmallOrigin extends Scenario {
  private static final int CANDIDATES_PER_TIER = 40;

  @Option(names = "--origin", description = "The number of the peer that is asked. Default: 0.")
  int origin;

  @Option(names = "--core", description = "Restarts its node on this one core, for the run.")
  @Nullable String core;

  @Option(names = "--rate", description = "Ordinary audits a second. Default: 20.")
  double rate = 20;

  @Option(names = "--rows", description = "About how large a large answer is. Default: 300000.")
  int rows = 300_000;

  @Option(names = "--every", description = "Seconds between large audits. Default: 5.")
  double every = 5;

  @Option(names = "--seconds", description = "Default: 60.")
  double seconds = 60;

  @Override
  void measure(Session session, Figures figures) throws IOException, InterruptedException {
    List<Ask> large = largeAudits(session);
    if (core == null) {
      measure(session, large, figures);
    } else if (session.deployment() instanceof PeerlogDeployment peerlog) {
      String node = session.nodeOf(origin);
      peerlog.restart(node, core);
      try {
        session.run(schedule(session, large, warmUp), session.conditions());
        measure(session, large, figures.put("origin_cpus", core));
      } finally {
        peerlog.restart(node, session.setup().cpus());
      }
    } else {
      throw new IllegalArgumentException("--core is for Peerlog");
    }
  }

  private void measure(Session session, List<Ask> large, Figures figures)
      throws IOException, InterruptedException {
    Schedule schedule = schedule(session, large, seconds);
    Result result = session.run(schedule, session.conditions());
    List<Sample> ordinarySamples = new ArrayList<>();
    List<Sample> largeSamples = new ArrayList<>();
    for (int i = 0; i < result.samples().size(); i++) {
      boolean isLarge = large.contains(schedule.questions().get(i).ask());
      (isLarge ? largeSamples : ordinarySamples).add(result.samples().get(i));
    }
    figures.put("origin_node", session.nodeOf(origin)).put("rate", rate).run(result);
    figures.put(
        "kinds",
        List.of(
            new Figures().put("name", "others").waits(ordinarySamples).work(ordinarySamples),
            new Figures().put("name", "large").waits(largeSamples).work(largeSamples)));
  }

  private Schedule schedule(Session session, List<Ask> large, double length) {
    Supplier<Ask> audits = session.asks(Workload.REPEATED);
    Duration duration = seconds(length);
    Schedule ordinary =
        session.steady(() -> Ask.audit(origin, audits.get().subject()), rate, duration);
    var questions = new ArrayList<>(ordinary.questions());
    for (int n = 0; (n + 0.5) * every < length; n++) {
      questions.add(
          new Schedule.Due(seconds((n + 0.5) * every).toNanos(), large.get(n % large.size())));
    }
    questions.sort(comparingLong(Schedule.Due::nanos));
    return new Schedule(questions, duration);
  }

  /** The four audits, of those tried, whose answers come nearest to the size that is wanted. */
  private List<Ask> largeAudits(Session session) {
    Map<Ask, Long> sizes =
        IntStream.range(0, 2 * CANDIDATES_PER_TIER)
            .mapToObj(n -> Guard.AUDIT.ask(session.world(), Parts.TOP_TIER - 1 - n % 2, n))
            .map(ask -> Ask.audit(origin, ask.subject()))
            .distinct()
            .parallel()
            .collect(toMap(ask -> ask, ask -> session.expect(ask).digest().rows()));
    return sizes.entrySet().stream()
        .sorted(comparingDouble(each -> Math.abs(Math.log((double) each.getValue() / rows))))
        .limit(4)
        .map(Map.Entry::getKey)
        .toList();
  }
}
