package org.peerlog.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.datalog.fairness.Asker;

/** Holds a book to its invariant, by sums that the test keeps itself. */
class BookTest {
  private static final int FIRST_FEW = 4;

  private final Book book = new Book(1, 0);
  private final WaitingList waiting = new WaitingList(book);
  private final List<Account> places = new ArrayList<>();
  private int granted;
  private int refused;

  static LongStream seeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noPlaceIsGivenBehindMoreWorkThanItsDeadlineAllows(long seed) {
    var random = new SplittableRandom(seed);
    int asked = 0;
    long costMillis = 10;
    for (long now = 0; now < 60_000; now++) {
      int arrivals = now > 59_000 ? 0 : random.nextInt(5000) == 0 ? 600 : random.nextInt(20) / 19;
      for (int i = 0; i < arrivals; i++, asked++) {
        ask(new Asker(random.nextInt(8), "auditor"), now + random.nextLong(500, 30_000), now);
      }
      costMillis = random.nextInt(8000) == 0 ? random.nextLong(2, 100) : costMillis;
      if (!places.isEmpty()) {
        book.worked(places.getFirst(), 1, /* isLong= */ false, 1);
        if (random.nextLong(costMillis) == 0) {
          Account account = places.removeFirst();
          account.end(1);
          book.hold(account, account.cost.open - 1);
        }
      }
      waiting.decideWaiting(now);
    }
    assertThat(granted + refused).as("each is decided once").isEqualTo(asked);
    assertThat(List.of(granted, refused)).allMatch(count -> count > 500);
    assertThat(Math.round(1000 * book.holdings().all()))
        .isEqualTo(places.stream().mapToLong(each -> each.placeMicros).sum());
  }

  private void ask(Asker asker, long deadline, long askedAt) {
    Account account = book.accountOf(asker, new QueryShape(0, false), 1, askedAt);
    long dueAt = askedAt + Math.min(Ticket.DUE_MILLIS, (deadline - askedAt) / 8);
    WaitingList.Decision decision =
        (hasPlace, now) -> {
          assertThat(now).isLessThanOrEqualTo(Ticket.lastChanceAt(dueAt, deadline));
          if (!hasPlace) {
            refused++;
            return;
          }
          if (places.size() >= FIRST_FEW) {
            assertThat(millisAheadOf(asker))
                .isLessThanOrEqualTo(WaitingList.MOST_SHARE * (deadline - now));
          }
          granted++;
          places.add(account);
        };
    waiting.request(new WaitingList.Request(account, deadline, dueAt, decision), askedAt);
  }

  /** The largest holder stands aside for an asker that has much less. */
  private double millisAheadOf(Asker asker) {
    Map<Asker, Long> micros = new HashMap<>();
    places.forEach(each -> micros.merge(each.asker, each.placeMicros, Long::sum));
    var all = micros.values().stream().mapToLong(each -> each).summaryStatistics();
    long lead = all.getMax() - micros.getOrDefault(asker, 0L);
    return (all.getSum() - Math.min(all.getMax(), 2 * lead)) / 1e3;
  }
}
