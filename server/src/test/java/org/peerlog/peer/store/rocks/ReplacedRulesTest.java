package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.compiler.Planner;
import org.peerlog.datalog.store.Store;

/** Rules that are replaced while queries hold them. */
class ReplacedRulesTest {
  private static final int OWNER = 7;

  private final MemoryBudget budget = new MemoryBudget(16 << 20);
  private final RocksStores stores = new RocksStores(Fixtures.SMALL);
  private final Store store;

  ReplacedRulesTest(@TempDir Path folder) {
    store = stores.open(folder);
    replaceRules();
  }

  @AfterEach
  void close() {
    stores.close();
  }

  @Test
  void theyAreChargedOnceHoweverManyHoldThemAndOnlyUntilTheLastEnds() {
    long bytes = Fixtures.latest(store).program().bytesWithPlans();
    List<MemoryAccount> queries = List.of(query("a"), query("b"), query("c"));
    assertThat(budget.heldBytes()).isZero();

    replaceRules();
    assertThat(budget.heldBytes()).isBetween(bytes, bytes * 5 / 4);
    queries.get(0).close();
    queries.get(1).close();
    assertThat(budget.heldBytes()).isGreaterThanOrEqualTo(bytes);
    queries.get(2).close();
    assertThat(budget.heldBytes()).isZero();
  }

  @Test
  void anOwnerWhoKeepsReplacingThemEndsTheQueriesThatHoldThemAndNoOthers() {
    long bytes = Fixtures.latest(store).program().bytesWithPlans();
    MemoryAccount bystander = budget.open(new Asker(1, "auditor"));
    bystander.reserve(1 << 20);
    List<MemoryAccount> running = new ArrayList<>();
    for (int round = 0; round < 50; round++) {
      running.add(query("token" + round));
      replaceRules();
      running.stream().filter(MemoryAccount::isRevoked).forEach(MemoryAccount::close);
      running.removeIf(query -> !isOpen(query));
      assertThat(running.size() * bytes).isLessThanOrEqualTo(budget.limitBytes());
    }
    assertThat(running).isNotEmpty();
    assertThat(bystander.isRevoked()).isFalse();
    running.forEach(MemoryAccount::close);
    bystander.close();
    assertThat(budget.heldBytes()).isZero();
  }

  @Test
  void aQueryWhoseOwnReservationEvictsItsRulesLeavesTheBooksRight() {
    var other = budget.open(new Asker(2, "other"));
    var holder = budget.open(new Asker(1, "auditor"));
    for (int round = 0; round < 4; round++) {
      Fixtures.latest(store).holdPrograms(holder, OWNER);
      replaceRules();
    }
    other.reserve(1 << 20);
    assertThatThrownBy(() -> holder.reserve(4 << 20)).isInstanceOf(MemoryLimitException.class);
    assertThat(holder.isRevoked()).isTrue();
    holder.close();
    other.close();
    assertThat(budget.heldBytes()).isZero();
  }

  @Test
  void smallRulesThatAreOftenReplacedEndNoQuery() {
    List<MemoryAccount> running = new ArrayList<>();
    for (int round = 0; round < 50; round++) {
      Fixtures.install(store, "small(%d).".formatted(round));
      running.add(query("token"));
    }

    assertThat(running).noneMatch(MemoryAccount::isRevoked);
  }

  @Test
  void plansThatOneHolderLeavesBehindAreCharged() {
    Fixtures.install(store, "planned(X) :- X = 1.");
    Program rules = Fixtures.latest(store).program();
    MemoryAccount planning = query("a");
    var _ = query("b");
    replaceRules();
    long before = rules.bytesNow();
    var _ = Planner.of(rules).plan(new Goal("planned", new Adornment(new byte[1]), Evidence.NONE));
    assertThat(rules.bytesNow()).isGreaterThan(before);

    rules.countAttached(1 << 20);
    planning.close();
    assertThat(budget.heldBytes()).isGreaterThan(1 << 20);
  }

  private static boolean isOpen(MemoryAccount account) {
    try {
      account.reserve(0);
      return true;
    } catch (MemoryLimitException _) {
      return false;
    }
  }

  private MemoryAccount query(String token) {
    MemoryAccount account = budget.open(new Asker(OWNER, token));
    Fixtures.latest(store).holdPrograms(account, OWNER);
    return account;
  }

  /** The new rules have as many plans as they may. */
  private void replaceRules() {
    Fixtures.install(store, "p(%d).".formatted(store.lastVersion()));
    Program rules = Fixtures.latest(store).program();
    rules.countAttached(rules.bytesWithPlans() - rules.bytesNow());
  }
}
