package org.peerlog.datalog.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.fairness.Asker;

class MemoryBudgetTest {
  private static final long MIB = 1 << 20;

  /** Accounts are revoked beyond 300 MiB. */
  private final MemoryBudget budget = new MemoryBudget(400 * MIB);

  @Test
  void oneRequestMayUseAnIdleNodeAndNoMore() {
    MemoryAccount account = holding(1, "ann", 300);
    assertThatThrownBy(() -> account.reserve(1))
        .isInstanceOfSatisfying(
            MemoryLimitException.class, e -> assertThat(e.isTooLargeAlone()).isTrue());
    assertThat(account.reservedBytes()).isEqualTo(300 * MIB);
    account.close();
    account.close();
    assertThat(budget.heldBytes()).isZero();
  }

  @Test
  void aSmallRequestIsServedAtOnceAndTheLargestIsRevoked() {
    MemoryAccount large = holding(1, "ann", 299);
    var told = new AtomicInteger();
    large.onRevoked(told::incrementAndGet);
    MemoryAccount small = holding(1, "ann", 5);
    holding(2, "bob", 20);
    assertThat(small.isRevoked()).isFalse();
    assertThat(told).hasValue(1);
    assertThatThrownBy(() -> large.reserve(1)).isInstanceOf(MemoryLimitException.class);
  }

  @Test
  void accountsFromBeforeAndAfterAShortageAreWeighedAlike() {
    MemoryAccount shrunk = holding(1, "ann", 250);
    assertThat(budget.isCrowded()).isFalse();
    shrunk.release(200 * MIB);
    MemoryAccount closed = holding(2, "bob", 10);
    MemoryAccount grown = holding(3, "cy", 10);
    closed.close();
    grown.reserve(200 * MIB);

    holding(4, "di", 45);
    assertThat(grown.isRevoked()).isTrue();
    assertThat(shrunk.isRevoked()).isFalse();
  }

  @Test
  void theLargestIsRefusedAndRevokesNobody() {
    MemoryAccount other = holding(2, "bob", 100);
    MemoryAccount large = holding(1, "ann", 190);
    assertThatThrownBy(() -> large.reserve(20 * MIB))
        .isInstanceOfSatisfying(
            MemoryLimitException.class, e -> assertThat(e.isTooLargeAlone()).isFalse());
    assertThat(other.isRevoked()).isFalse();
  }

  @Test
  void aQueryWhoseAccountsTogetherFillTheNodeIsTooLargeInItself() {
    MemoryAccount tables = holding(1, "ann", 160);
    MemoryAccount rows = holding(1, "ann", 130);
    tables.partOf(7);
    rows.partOf(7);
    holding(2, "bob", 20);
    assertThat(tables.isRevoked()).isTrue();
    assertThat(tables.loss().isTooLargeAlone()).isTrue();
    assertThat(rows.loss().isTooLargeAlone()).isTrue();
  }

  @Test
  void aQueryThatGivesWayToItsTokensOtherQueriesIsNot() {
    MemoryAccount one = holding(1, "ann", 160);
    one.partOf(7);
    holding(1, "ann", 145);
    assertThat(one.isRevoked()).isTrue();
    assertThat(one.loss().isTooLargeAlone()).isFalse();
  }

  @Test
  void manyRequestsOfOneTokenPayBeforeALargerRequestOfAnother() {
    List<MemoryAccount> many = IntStream.range(0, 100).mapToObj(_ -> holding(1, "ann", 2)).toList();
    MemoryAccount one = holding(1, "bob", 80);
    one.reserve(20 * MIB);
    assertThat(one.isRevoked()).isFalse();
    assertThat(many).anyMatch(MemoryAccount::isRevoked);
  }

  @Test
  void manyTokensOfOneMemberPayBeforeALargerRequestOfAnother() {
    List<MemoryAccount> many =
        IntStream.range(0, 100).mapToObj(i -> holding(1, "token" + i, 2)).toList();
    MemoryAccount one = holding(2, "bob", 80);
    one.reserve(20 * MIB);
    assertThat(one.isRevoked()).isFalse();
    assertThat(many).anyMatch(MemoryAccount::isRevoked);
  }

  @Test
  void aMemberWhoseRevokedWorkIsSlowToEndStillLeavesRoomForOthers() {
    for (int i = 0; i < 1000; i++) {
      try {
        holding(1, "token" + i % 3, 200 - i / 5);
      } catch (MemoryLimitException _) {
        // It keeps trying, with ever smaller requests.
      }
    }
    assertThat(holding(2, "bob", 40).isRevoked()).isFalse();
  }

  @Test
  void aModestTokenIsServedWhileItsNeighboursRevokedWorkIsStillEnding() {
    for (int i = 0; i < 100; i++) {
      try {
        holding(1, "ann", 25);
      } catch (MemoryLimitException _) {
        // It keeps trying.
      }
    }
    assertThat(holding(1, "amy", 50).isRevoked()).isFalse();
  }

  /** If each revocation looked at every account or every name, this would take many minutes. */
  @Test
  void aFloodOfSmallAccountsIsCheapToRevoke() {
    for (int i = 0; i < 400_000; i++) {
      MemoryAccount account = budget.open(new Asker(1, i % 2 == 0 ? "ann" : "name " + i));
      try {
        account.reserve(1);
      } catch (MemoryLimitException _) {
        account.close();
      }
    }
    assertThat(holding(2, "bob", 40).isRevoked()).isFalse();
  }

  @Test
  void neverMoreThanTheCapacityIsReservedAndAllOfItComesBack() {
    var random = new Random(1);
    List<MemoryAccount> open = new ArrayList<>();
    for (int step = 0; step < 100_000; step++) {
      if (open.size() < 40) {
        open.add(budget.open(new Asker(random.nextInt(3), "token" + random.nextInt(3))));
      }
      MemoryAccount account = open.get(random.nextInt(open.size()));
      long before = account.reservedBytes();
      if (random.nextInt(20) == 0) {
        account.close();
        open.remove(account);
        continue;
      }
      long wanted = random.nextLong(1L << random.nextInt(28));
      try {
        account.resize(before, wanted);
        assertThat(account.reservedBytes()).isEqualTo(wanted);
      } catch (MemoryLimitException _) {
        assertThat(account.reservedBytes()).isEqualTo(before);
      }
      assertThat(budget.heldBytes())
          .isBetween(open.stream().mapToLong(MemoryAccount::reservedBytes).sum(), 400 * MIB);
    }
    assertThat(budget.revocations()).isPositive();
    open.forEach(MemoryAccount::close);
    assertThat(budget.heldBytes()).isZero();
  }

  private MemoryAccount holding(int member, String asker, long mebibytes) {
    MemoryAccount account = budget.open(new Asker(member, asker));
    account.reserve(mebibytes * MIB);
    return account;
  }
}
