package org.peerlog.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.engine.api.Load;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.value.Row;

/**
 * An origin whose queries share another node equally, in virtual time. That node says nothing of
 * its load, as in the first seconds of an overload, so the origin has only its own queries to go
 * by.
 */
class PaceTest {
  private static final int CAPACITY = 30;

  private final FakeAdmissionHost host = new FakeAdmissionHost();
  private final Admissions admissions = new Admissions(0, 1, host, new CompositeMeterRegistry());
  private final List<Client> clients = new ArrayList<>();
  private final List<Client> running = new ArrayList<>();
  private final Random random = new Random(0);
  private long now;
  private int distanceMillis;

  private final class Client implements Queries.Client {
    final long askedAt = host.now;
    final double needed = (0.5 + random.nextDouble()) * 1000 / CAPACITY;
    final List<RunningQuery> started = new ArrayList<>();
    double worked;
    long queued;
    long travelled;
    long refusedAfter = -1;

    void work(int among) {
      if (travelled < distanceMillis) {
        travelled++;
      } else {
        worked += 1.0 / among;
        queued += among > 1 ? 1 : 0;
      }
      started.getFirst().progress(0, new Load(queued, (long) worked));
      if (worked >= needed) {
        running.remove(this);
        started.getFirst().verdict(FakeAdmissionHost.COMPLETE);
      }
    }

    boolean isAnswered() {
      return worked >= needed && refusedAfter < 0;
    }

    @Override
    public void refused(Queries.Busy busy) {
      refusedAfter = host.now - askedAt;
      running.remove(this);
    }

    @Override
    public boolean hasSomethingToSend() {
      return false;
    }

    @Override
    public void confirmed() {}

    @Override
    public void rows(List<Row> rows) {}

    @Override
    public void verdict(Verdict verdict) {}
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void inASuddenOverloadWhatCannotEndInTimeIsRefusedInItsFirstSecond(long seed) {
    random.setSeed(seed);
    offer(CAPACITY / 2, 100, 10_000);
    clients.clear();
    offer(3 * CAPACITY, 10, 3500);
    pass(4000);
    assertThat(clients).allMatch(each -> each.isAnswered() || each.refusedAfter >= 0);
    assertThat(clients.stream().filter(each -> each.refusedAfter >= 1000).count()).isZero();
    assertThat(clients.stream().filter(Client::isAnswered).count()).isGreaterThan(5 * CAPACITY);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void aCrowdWithShortDeadlinesGetsMostOfTheAnswersThatCanBeHad(long seed) {
    random.setSeed(seed);
    offer(CAPACITY / 2, 5, 10_000);
    clients.clear();
    offer(10 * CAPACITY, 10, 2000);
    pass(4000);
    assertThat(clients.stream().filter(Client::isAnswered).count()).isGreaterThan(7 * CAPACITY);
  }

  @Test
  void manyQueriesThatOnlyHaveFarToGoAreAllAnswered() {
    offer(CAPACITY / 2, 100, 10_000);
    pass(5000);
    distanceMillis = 2000;
    offer(CAPACITY / 2, 10, 4000);
    pass(4000);
    assertThat(clients).allMatch(Client::isAnswered);
  }

  private void offer(int perSecond, int seconds, long allowedMillis) {
    for (int i = 0; i < 1000 * seconds; i++) {
      if (random.nextInt(1000) < perSecond) {
        ask(allowedMillis);
      }
      pass(1);
    }
  }

  private void ask(long allowedMillis) {
    var client = new Client();
    clients.add(client);
    var asker = new Asker(random.nextInt(5), "auditor");
    var question = FakeAdmissionHost.readBy(Program.EMPTY, "?- p@hub(X).", asker, allowedMillis);
    var _ =
        admissions
            .admit(question)
            .thenAccept(
                admission -> {
                  switch (admission) {
                    case Queries.Admitted query -> {
                      client.started.add((RunningQuery) query);
                      running.add(client);
                      query.start(client);
                    }
                    case Queries.Busy busy -> client.refused(busy);
                  }
                });
  }

  private void pass(long millis) {
    for (long end = now + millis; now < end; ) {
      host.now = ++now;
      int atHub = (int) running.stream().filter(each -> each.travelled >= distanceMillis).count();
      List.copyOf(running).forEach(each -> each.work(Math.max(1, atHub)));
      if (host.now % Admissions.TICK_MILLIS == 0) {
        host.sites = running.size();
        admissions.tick();
      }
    }
  }
}
