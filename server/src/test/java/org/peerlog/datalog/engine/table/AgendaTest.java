package org.peerlog.datalog.engine.table;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.evaluation.ExpansionCache;
import org.peerlog.datalog.engine.evaluation.Workspace;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryBudget;

class AgendaTest {
  private static final int TASKS = 20_000;

  private final Agenda agenda =
      new Agenda(
          new Workspace(new ExpansionCache(1 << 12, 0)),
          new MemoryBudget(1 << 30).open(new Asker(0, "tester")),
          () -> 0);

  private long looks;
  private int made;
  private int done;

  @Test
  void anEndlessLoopGivesWayToManyTasksAndEachIsLookedAtOnlyAFewTimes() {
    agenda.workFor(1);
    agenda.add(0, this::loopForever);
    agenda.workFor(2);
    for (int i = 0; i < TASKS; i++) {
      agenda.add(new CountedTask(agenda.current()));
    }

    for (int flush = 0; flush < 3 * TASKS / 100; flush++) {
      for (agenda.refuel(100); agenda.hasFuel(); ) {
        agenda.runNext();
      }
      agenda.giveWay();
    }

    assertThat(done).isEqualTo(TASKS);
    assertThat(looks).isLessThan(10L * TASKS);
  }

  @Test
  void aScanWaitsForTheTasksThatItHasMade() {
    agenda.add(0, () -> scan(0));
    agenda.add(0, () -> scan(0));
    agenda.refuel(Integer.MAX_VALUE);
    while (!agenda.isEmpty()) {
      agenda.runNext();
      assertThat(made - done).isLessThan(TASKS);
    }

    assertThat(done).isEqualTo(2 * 100 * 1000);
  }

  private void scan(int page) {
    for (int row = 0; row < 1000; row++, made++) {
      agenda.add(0, () -> done++);
    }
    if (page < 99) {
      agenda.addFirst(0, () -> scan(page + 1));
    }
  }

  private void loopForever() {
    agenda.addFirst(0, this::loopForever);
  }

  private final class CountedTask implements Task {
    private final Agenda.Share share;

    CountedTask(Agenda.Share share) {
      this.share = share;
    }

    @Override
    public int level() {
      return 0;
    }

    @Override
    public Agenda.Share share() {
      looks++;
      return share;
    }

    @Override
    public void run() {
      done++;
    }
  }
}
