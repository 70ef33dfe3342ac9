package org.peerlog.bench.drive;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerlog.keelworks.Ask;

/** When each question is due, fixed before the run so that nothing the system does can slow it. */
public record Schedule(List<Due> questions, Duration length) {
  /** A question and its time from the start. */
  public record Due(long nanos, Ask ask) {}

  /** One of several drivers that share a schedule and the writing. */
  public record Shard(int index, int count) {
    public static final Shard WHOLE = new Shard(0, 1);

    public Shard {
      if (index < 0 || index >= count) {
        throw new IllegalArgumentException("a shard is I/N, with I from 0 to N-1");
      }
    }

    boolean has(int number) {
      return number % count == index;
    }
  }

  /** Auditors who don't wait for each other: Poisson arrivals. */
  public static Schedule steady(
      Supplier<Ask> audits, double perSecond, Duration length, long stream) {
    var gaps = new Random(stream);
    var questions = new ArrayList<Due>();
    double seconds = gaps.nextExponential() / perSecond;
    for (; seconds * 1e9 < length.toNanos(); seconds += gaps.nextExponential() / perSecond) {
      questions.add(new Due((long) (seconds * 1e9), audits.get()));
    }
    return new Schedule(questions, length);
  }

  public static Schedule burst(Supplier<Ask> audits, int count) {
    return atOnce(Stream.generate(audits).limit(count).toList());
  }

  public static Schedule atOnce(List<Ask> asks) {
    return new Schedule(asks.stream().map(ask -> new Due(0, ask)).toList(), Duration.ZERO);
  }

  /** One driver's part of the schedule. */
  public Schedule only(Shard shard) {
    return new Schedule(
        IntStream.range(0, questions.size()).filter(shard::has).mapToObj(questions::get).toList(),
        length);
  }
}
