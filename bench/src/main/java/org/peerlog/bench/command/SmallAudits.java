package org.peerlog.bench.command;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.peerlog.bench.check.Checker;
import org.peerlog.bench.check.Expected;
import org.peerlog.keelworks.Ask;
import org.peerlog.keelworks.Audits;
import org.peerlog.keelworks.Guard;
import org.peerlog.keelworks.Keelworks;

/**
 * Audits of about 250 rows over about 50 peers, which show the fixed cost of a query and of each
 * peer that it visits. The subjects are picked out of the main job's own graph.
 */
final class SmallAudits {
  private static final int TIER = 5;
  private static final int CANDIDATES = 60_000;
  private static final int LEAST_ROWS = 180;
  private static final int MOST_ROWS = 400;
  private static final int MOST_PEERS = 62;

  private final long[] subjects;

  SmallAudits(Keelworks world, Checker checker) {
    List<Ask> candidates =
        IntStream.range(0, CANDIDATES).mapToObj(n -> Guard.AUDIT.ask(world, TIER, n)).toList();
    subjects =
        candidates.parallelStream()
            .mapToLong(Ask::subject)
            .distinct()
            .filter(subject -> isSmall(checker.expect(Ask.audit(0, subject))))
            .toArray();
    if (subjects.length == 0) {
      throw new IllegalArgumentException("this graph has no audits of about 250 rows");
    }
  }

  /** Every subject is as likely as any other, and the origins are those of the main job. */
  Supplier<Ask> askedBy(Audits origins, long stream) {
    var random = new Random(stream);
    return () -> Ask.audit(origins.next().origin(), subjects[random.nextInt(subjects.length)]);
  }

  private static boolean isSmall(Expected answer) {
    long rows = answer.digest().rows();
    return rows >= LEAST_ROWS
        && rows <= MOST_ROWS
        && answer.witnesses().cardinality() <= MOST_PEERS;
  }
}
