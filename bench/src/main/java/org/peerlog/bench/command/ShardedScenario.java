package org.peerlog.bench.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.peerlog.bench.drive.Driver;
import org.peerlog.bench.drive.Schedule;
import org.peerlog.bench.report.Result;
import picocli.CommandLine.Option;

/** A scenario of one schedule, which drivers on several machines can share. */
public abstract class ShardedScenario extends Scenario {
  @Option(names = "--shard", paramLabel = "I/N", description = "This driver's part, I from 0.")
  String shard = "0/1";

  @Option(names = "--start-at", description = "The common start, in seconds since 1970.")
  @Nullable Long startAt;

  @Option(names = "--out", description = "Saves this driver's result, for `merge`.")
  @Nullable Path out;

  /** Shards must draw the same schedule, and the start time is what they have in common. */
  @Override
  final long defaultStream() {
    return startAt == null ? super.defaultStream() : startAt;
  }

  final Schedule.Shard part() {
    if (!shard.matches("\\d{1,6}/\\d{1,6}")) {
      throw new IllegalArgumentException("--shard is I/N, such as 0/4");
    }
    String[] numbers = shard.split("/", -1);
    var part = new Schedule.Shard(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
    if (part.count() > 1 && startAt == null) {
      throw new IllegalArgumentException("shards need a common --start-at");
    }
    return part;
  }

  final Result run(Session session, Schedule schedule) throws IOException, InterruptedException {
    return save(session, session.run(schedule, conditions(writes)));
  }

  final Driver.Conditions conditions(double writesPerSecond) {
    Instant start = startAt == null ? null : Instant.ofEpochSecond(startAt);
    return new Driver.Conditions(writesPerSecond, seconds(deadline), part(), start);
  }

  final Result save(Session session, Result result) throws IOException {
    if (out != null) {
      new ShardResult(session.setup(), startAt == null ? 0 : startAt, part(), result).write(out);
    }
    return result;
  }
}
