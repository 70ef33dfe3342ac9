package org.peerlog.acceptance.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;

/** One owner's numbered writes, and what an answer may therefore hold. */
final class Ledger {
  static final int LARGE = 5000;

  static final int SMALL = 1;

  private final PeerClient owner;
  private final List<Integer> sizes = new ArrayList<>();
  private final Set<Long> acknowledged = new HashSet<>();

  Ledger(PeerClient owner) throws IOException {
    this.owner = owner;
    owner.installRules(".decl n(write: int, row: int).");
  }

  void write(int rows) throws IOException {
    long number = sizes.size();
    sizes.add(rows);
    owner.write(new Changes().addAll("n", rowsOf(number)));
    acknowledged.add(number);
  }

  /**
   * Asks one copy, while nothing is being written. Its rows must be those of writes that were sent;
   * and if it says that they are complete, whole writes, with every one that was acknowledged.
   *
   * @return whether it answered completely
   */
  boolean check(PeerClient copy) {
    Answer answer;
    try {
      answer = copy.ask(Query.of("?- n(W, R).").within(Duration.ofSeconds(10)));
    } catch (IOException refused) {
      return false;
    }
    Set<List<?>> rows = Set.copyOf(answer.rows());
    boolean isComplete = isComplete(answer);
    long known = 0;
    for (long number = 0; number < sizes.size(); number++) {
      List<List<Long>> sent = rowsOf(number);
      long found = sent.stream().filter(rows::contains).count();
      if (isComplete && (found > 0 || acknowledged.contains(number))) {
        assertThat(found).as("the rows of write %d", number).isEqualTo(sent.size());
      }
      known += found;
    }
    assertThat(known).as("the rows that somebody wrote").isEqualTo(answer.rows().size());
    return isComplete;
  }

  private static boolean isComplete(Answer answer) {
    try {
      answer.requireComplete();
      return true;
    } catch (IOException incomplete) {
      return false;
    }
  }

  private List<List<Long>> rowsOf(long number) {
    return LongStream.range(0, sizes.get((int) number))
        .mapToObj(row -> List.of(number, row))
        .toList();
  }
}
