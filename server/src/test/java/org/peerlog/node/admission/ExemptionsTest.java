package org.peerlog.node.admission;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.peerlog.engine.api.Load;

class ExemptionsTest {

  private final AdmissionQueue queue = new AdmissionQueue(2, 0);

  private long now;

  private static final class Query implements Ticket.Decision {
    @Nullable Ticket ticket;

    @Override
    public void admit(Ticket given) {
      ticket = given;
    }

    @Override
    public void confirm() {}

    @Override
    public void refuse() {}
  }

  @Test
  void aWindowThatOneTokenHasShutKeepsOutOnlyThoseWhoMeetQueuesThemselves() {
    List<Query> flood = List.of(ask("flood"), ask("flood"));
    now = 1000;
    for (Query query : flood) {
      Ticket ticket = requireNonNull(query.ticket);
      ticket.progress(new Load(1000, now, now));
      queue.review(ticket, now);
    }
    assertThat(ask("flood").ticket).isNull();
    finish(ask("modest"), 0);
    finish(ask("modest"), 6);
    assertThat(ask("modest").ticket).isNull();
  }

  private Query ask(String token) {
    var query = new Query();
    queue.arrive(token, 10_000, query, now);
    queue.admit(now);
    return query;
  }

  private void finish(Query query, int queueLength) {
    Ticket ticket = requireNonNull(query.ticket, "it was not admitted");
    ticket.progress(new Load(queueLength, 0, 0));
    queue.finish(ticket, 1, now);
  }
}
