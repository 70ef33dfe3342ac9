package org.peerlog.bench.command;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.peerlog.bench.report.Figures;
import org.peerlog.bench.report.Result;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** More audits than the system can answer: do the admitted ones still meet their deadlines? */
@Command(name = "overload", description = "Audits at multiples of the peak rate.")
public final class Overload extends Scenario {
  @Option(names = "--peak", required = true, description = "The rate that `peak` found.")
  double peak;

  @Option(names = "--times", split = ",", description = "Default: 3,10.")
  List<Double> times = List.of(3.0, 10.0);

  @Option(names = "--seconds", description = "Of each run. Default: 60.")
  double seconds = 60;

  @Override
  void measure(Session session, Figures figures) throws IOException, InterruptedException {
    var runs = new ArrayList<Figures>();
    for (double factor : times) {
      var schedule = session.steady(Workload.REPEATED, factor * peak, seconds(seconds));
      Result result = session.run(schedule, session.conditions());
      var run = new Figures().put("rate", factor * peak).run(result);
      runs.add(run.put("goodput_of_peak", result.goodput() / peak));
    }
    figures.put("peak_rate", peak).put("runs", runs);
  }
}
