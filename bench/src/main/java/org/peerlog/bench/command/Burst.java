package org.peerlog.bench.command;

import java.io.IOException;
import org.peerlog.bench.drive.Schedule;
import org.peerlog.bench.report.Figures;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Every auditor asks at the same moment. */
@Command(name = "burst", description = "Many audits at once.")
public final class Burst extends ShardedScenario {
  @Option(names = "--audits", description = "Over all shards. Default: 2000.")
  int audits = 2000;

  @Option(names = "--cold", description = "Auditors connect as they ask, rather than beforehand.")
  boolean cold;

  @Override
  void measure(Session session, Figures figures) throws IOException, InterruptedException {
    Schedule schedule = Schedule.burst(session.asks(Workload.REPEATED), audits);
    if (!cold) {
      session.connectFor(schedule.only(part()));
    }
    figures.put("cold", cold).run(run(session, schedule));
  }
}
