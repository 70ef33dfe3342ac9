package org.peerlog.datalog.engine.path;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.peerlog.KnownBug;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

class HintsTest {
  private static final Goal SOURCE =
      new Goal("source", new Adornment(new byte[] {Adornment.BOUND, 0, 1}), Evidence.NONE);

  private final Hints hints = PathForgeries.hints(PathSettings.of(1 << 16, 2), 1, () -> 0);

  @Test
  void aFewLinksOfOnePeerLeaveThoseOfAnother() {
    assertThat(outlasts(10)).isTrue();
  }

  @Test
  @KnownBug(id = "B1621", cause = "the least recently used link goes, whoever caused the others")
  void soDoesAFlood() {
    assertThat(outlasts(1000)).isTrue();
  }

  private boolean outlasts(int others) {
    Call honest = keep(0, 0);
    for (int part = 0; part < others; part++) {
      var _ = keep(1, part);
    }
    return hints.find(honest) != null;
  }

  private Call keep(int peer, int part) {
    var call = new Call(peer, SOURCE, Row.of(Value.of("P-" + part)));
    hints.keep(new Link(hints.keyOf(call), call, Map.of(), 0, Row.EMPTY, 0, 0).withPath(List.of()));
    return call;
  }
}
