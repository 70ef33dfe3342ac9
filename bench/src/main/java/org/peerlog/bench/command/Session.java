package org.peerlog.bench.command;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.peerlog.bench.check.Expected;
import org.peerlog.bench.drive.Driver;
import org.peerlog.bench.drive.Schedule;
import org.peerlog.bench.drive.Setup;
import org.peerlog.bench.drive.Target;
import org.peerlog.bench.report.Figures;
import org.peerlog.bench.report.Outcome;
import org.peerlog.bench.report.Result;
import org.peerlog.bench.report.Sample;
import org.peerlog.keelworks.Ask;
import org.peerlog.keelworks.Audits;
import org.peerlog.keelworks.Keelworks;

/** A scenario's runs against one system. It counts wrong answers in all of them, warm-up too. */
final class Session {
  private final Testbed testbed;
  private final Target target;
  private final Driver driver;
  private final Driver.Conditions conditions;
  private final long stream;
  private int schedules;
  private long wrong;

  Session(Testbed testbed, Target target, Driver.Conditions conditions, long stream) {
    this.testbed = testbed;
    this.target = target;
    this.conditions = conditions;
    this.stream = stream;
    driver = new Driver(testbed.world(), target, testbed.deployment()::processes);
  }

  Keelworks world() {
    return testbed.world();
  }

  Setup setup() {
    return testbed.setup();
  }

  Driver.Conditions conditions() {
    return conditions;
  }

  long wrong() {
    return wrong;
  }

  Expected expect(Ask ask) {
    return driver.checker().expect(ask);
  }

  void connectFor(Schedule schedule) throws IOException {
    target.connectFor(schedule.questions().stream().map(Schedule.Due::ask).toList());
  }

  void warmUp(double rate, Duration length) throws IOException, InterruptedException {
    if (length.isPositive()) {
      var audits = new Audits(world(), Audits.Subjects.WARM_UP, stream);
      Result result = run(Schedule.steady(audits, rate, length, stream), conditions);
      System.err.println("warm-up: " + new Figures().waits(result.samples()).asMap());
    }
  }

  /** Audits that this session has not drawn before. */
  Audits audits(Audits.Subjects subjects) {
    return new Audits(world(), subjects, nextStream());
  }

  Schedule steady(Audits.Subjects subjects, double rate, Duration length) {
    return Schedule.steady(audits(subjects), rate, length, nextStream());
  }

  Result run(Schedule schedule, Driver.Conditions under) throws IOException, InterruptedException {
    Result result = driver.run(schedule, under);
    wrong += result.count(Outcome.WRONG);
    return result;
  }

  /** Asks each question when the one before has ended, with the writes running meanwhile. */
  List<Sample> oneByOne(List<Ask> asks) throws IOException, InterruptedException {
    var samples = new ArrayList<Sample>();
    for (Ask ask : asks) {
      samples.addAll(run(Schedule.atOnce(List.of(ask)), conditions).samples());
    }
    return samples;
  }

  private long nextStream() {
    return stream * 1000 + schedules++;
  }
}
