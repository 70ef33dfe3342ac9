package org.peerlog.datalog.engine.origin;

import java.util.Comparator;
import java.util.List;
import org.peerlog.datalog.engine.api.AnswerListener;
import org.peerlog.datalog.engine.api.Wait;

/** Tells a query's listener which peers it is waiting for, each time that the list changes. */
final class WaitNotices {
  private final AnswerListener listener;
  private List<Wait> told = List.of();

  WaitNotices(AnswerListener listener) {
    this.listener = listener;
  }

  boolean isWaiting() {
    return !told.isEmpty();
  }

  void waitFor(List<Wait> peers) {
    List<Wait> sorted = peers.stream().distinct().sorted(Comparator.comparing(Wait::peer)).toList();
    if (!sorted.equals(told)) {
      told = sorted;
      listener.waiting(sorted);
    }
  }

  void heardFrom(List<String> peers) {
    waitFor(told.stream().filter(wait -> !peers.contains(wait.peer())).toList());
  }
}
