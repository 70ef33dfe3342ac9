package org.peerlog.engine.site;

import java.util.ArrayList;
import java.util.List;
import org.peerlog.engine.table.RowSet;
import org.peerlog.engine.wire.ReturnAddress;
import org.peerlog.plan.Operands;
import org.peerlog.value.Value;

/** One goal with one binding, being evaluated. Its kind says what becomes of its answers. */
abstract sealed class Subgoal {
  final SubgoalTable table;

  /** Unique within the table. */
  final int id;

  Subgoal(SubgoalTable table) {
    this.table = table;
    this.id = table.nextSubgoalId();
  }

  /** May be given the same answer many times. */
  abstract void accept(Operands columns, Value[] frame);

  /** Some of the work goes on later, or elsewhere. */
  void postpone() {}

  /** Keeps its answers, and gives them to every caller, whenever that subscribes. */
  static final class Tabled extends Subgoal {
    private final RowSet answers;
    private final List<Subscriber> subscribers = new ArrayList<>(1);

    private record Subscriber(ReturnAddress address, long tag) {}

    Tabled(SubgoalTable table) {
      super(table);
      answers =
          new RowSet(
              table.plan.answerWidth(), table.plan.goal().adornment().wanted(), table.site.memory);
    }

    void subscribe(ReturnAddress address, long tag) {
      var subscriber = new Subscriber(address, tag);
      subscribers.add(subscriber);
      replay(subscriber, 0, answers.size());
    }

    private void replay(Subscriber subscriber, int from, int to) {
      Agenda agenda = table.site.agenda;
      for (int i = from; i < to; i++) {
        table.answer(subscriber.address, subscriber.tag, answers.cells(), i * answers.width());
        if (!agenda.hasFuel() && i + 1 < to) {
          int next = i + 1;
          agenda.add(table.level, () -> replay(subscriber, next, to));
          return;
        }
      }
    }

    @Override
    void accept(Operands columns, Value[] frame) {
      Value[] answer = columns.in(frame);
      if (RowSet.isNew(answers.add(0, answer, 0))) {
        for (Subscriber subscriber : subscribers) {
          table.answer(subscriber.address, subscriber.tag, answer, 0);
        }
      }
    }
  }

  /** Keeps nothing: answers go straight to the return address, which its tail calls pass on. */
  static final class Forwarding extends Subgoal {
    final ReturnAddress address;
    final long tag;
    private boolean barren = true;

    Forwarding(SubgoalTable table, ReturnAddress address, long tag) {
      super(table);
      this.address = address;
      this.tag = tag;
    }

    @Override
    void accept(Operands columns, Value[] frame) {
      barren = false;
      table.answer(address, tag, columns.in(frame), 0);
    }

    @Override
    void postpone() {
      barren = false;
    }

    /** Whether it has given no answer, and has left nothing to do that could. */
    boolean isBarren() {
      return barren;
    }
  }

  /** The query's own body. */
  static final class Root extends Subgoal {
    Root(SubgoalTable table) {
      super(table);
    }

    @Override
    void accept(Operands columns, Value[] frame) {
      table.site.outbox.row(columns, frame);
    }
  }
}
