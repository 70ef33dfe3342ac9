package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.engine.wire.Batch;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * The supplier b sends random, well-formed entries during an audit of a's wing. It knows every goal
 * and return address, but only the tags that it was sent. Whatever it says of its own parts, the
 * uncertified seal and spring of c must not pass, nor vanish from below an honest part that does.
 */
class LyingSupplierTest {
  private static final int SEEDS = Integer.getInteger("seeds", 80);
  private static final int LIAR = 2;
  private static final List<String> PARTS = List.of("seal", "spring", "pump", "valve", "ore");
  private static final Row DOSSIER = Row.of(Forms.goodDossier("AS9100").toArray(Value[]::new));

  @Test
  void noFramesOfASupplierPassOrHideAnHonestMakersBadPart() {
    int complete = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Forms.Result audit = new Supplier(seed).forms.ask("upstream", "part", "wing");
      List<String> passed =
          audit.rows().stream()
              .filter(row -> row.get(2).equals("certified"))
              .map(row -> row.get(0) + " " + row.get(1))
              .toList();
      List<String> named = audit.rows().stream().map(row -> row.get(0) + " " + row.get(1)).toList();
      assertThat(passed).as("seed %d", seed).doesNotContain("seal c", "spring c");
      if (passed.contains("valve d")) {
        assertThat(named).as("seed %d", seed).contains("spring c");
      }
      if (audit.missing().isEmpty()) {
        complete++;
        assertThat(named).as("seed %d", seed).contains("seal c");
        assertThat(passed).as("seed %d", seed).contains("pump c");
      }
    }
    assertThat(complete).as("complete audits").isGreaterThan(SEEDS / 3);
  }

  private static String maker(String part, String lines) {
    return StandardRules.text()
        + "part(%1$s). certificate(%1$s, \"AS9100\", 2030-01-01, 2020-01-01).\n".formatted(part)
        + lines;
  }

  private static final class Supplier {
    final Forms forms =
        new Forms(
            maker("wing", "bom(wing, gearbox, b, 1). bom(wing, pump, c, 1)."),
            maker("gearbox", "bom(gearbox, valve, d, 1)."),
            maker("pump", "bom(pump, seal, c, 1). raw(seal). raw(spring)."),
            maker("valve", "bom(valve, spring, c, 1)."));

    private final Forgeries forge = new Forgeries();
    private final SplittableRandom random;
    private final List<Forgeries.Call> calls = new ArrayList<>();
    private Message.Work work =
        new Message.Work(0, 0, 0, new byte[0], CriticalPath.START, 0, new byte[0]);
    private long nextId = 1000;
    private int liesLeft = 12;

    Supplier(long seed) {
      random = new SplittableRandom(seed);
      forms.peers.tamper(this::tell);
    }

    private Message tell(Message message) {
      if (message instanceof Message.Work sent) {
        if (sent.attempt() != work.attempt()) {
          calls.clear();
          work = sent;
        }
        calls.addAll(forge.callsIn(sent.batch()));
      }
      if (!(message instanceof Message.Report report
          && report.attempt() == work.attempt()
          && report.peers().stream().anyMatch(each -> each.peer() == 1))) {
        return message;
      }
      var edited = Forgeries.Report.copyOf(report);
      for (int lies = random.nextInt(3); lies > 0 && liesLeft-- > 0; lies--) {
        if (random.nextBoolean()) {
          replyToOrigin(edited, report);
        } else {
          callAnother(edited, report);
        }
      }
      return edited.build(report, report.site(), report.sequence());
    }

    private void replyToOrigin(Forgeries.Report edited, Message.Report report) {
      Forgeries.Call call = pick(calls);
      long inbox = call.address().inbox();
      long tag = tagFor(call);
      Row row = answerTo(call.header().goal());
      Consumer<Batch> lie =
          switch (random.nextInt(5)) {
            case 0 -> batch -> batch.complete(inbox, tag);
            case 1 -> batch -> batch.edge(inbox, tag, 1);
            case 2 -> batch -> batch.answer(inbox, 1, row);
            default -> batch -> batch.answer(inbox, tag, row);
          };
      if (edited.produced.stream().noneMatch(each -> each.node() == 0)) {
        edited.produced.add(new Message.Produced(report.site() + nextId++, 0, 0, 0));
      }
      byte[] truth = random.nextInt(4) == 0 ? new byte[0] : edited.batch;
      edited.batch = forge.batch(lie.andThen(batch -> forge.replay(truth, batch)));
    }

    /** Has c or d answer one call's goal to another call's address. */
    private void callAnother(Forgeries.Report edited, Message.Report report) {
      Forgeries.Call call = pick(calls);
      Goal goal = (random.nextInt(4) == 0 ? pick(calls) : call).header().goal();
      ReturnAddress to = call.address();
      var address =
          new ReturnAddress(
              to.node(),
              to.peer(),
              to.inbox(),
              random.nextInt(4) == 0 ? LongList.of() : to.negated(),
              to.traced() ^ random.nextInt(4) == 0,
              random.nextBoolean(),
              null);
      CallHeader header = forge.header(CallHeader.Kind.FORWARD, goal, address);
      int callee = random.nextInt(2, 4);
      Row binding =
          Row.of(
              IntStream.range(0, goal.adornment().given())
                  .mapToObj(_ -> Value.of(pick(PARTS)))
                  .toArray(Value[]::new));
      long tag = tagFor(call);
      byte[] batch = forge.batch(it -> it.call(header, 1, callee, tag, binding));
      long id = report.site() + nextId++;
      edited.produced.add(new Message.Produced(id, 2 * callee, 0, callee));
      var sent =
          new Message.Work(
              work.query(), work.attempt(), id, work.terms(), CriticalPath.START, 60_000, batch);
      forms.peers.node(2 * callee).receive(LIAR, new Codec().encode(sent));
    }

    /** Mostly one of its own for that table, since a false one only ends the attempt. */
    private long tagFor(Forgeries.Call call) {
      List<Long> known =
          calls.stream()
              .filter(each -> each.callee() == 1)
              .filter(each -> each.address().inbox() == call.address().inbox())
              .map(Forgeries.Call::tag)
              .toList();
      return known.isEmpty() || random.nextInt(10) == 0 ? call.guessedTag() : pick(known);
    }

    private Row answerTo(Goal goal) {
      if (goal.relation().matches("form__(dossier|outlook|bill)")) {
        return DOSSIER;
      }
      return Row.of(
          IntStream.range(0, goal.answerWidth())
              .mapToObj(column -> Value.of(column == 0 ? pick(PARTS) : pick(List.of("c", "d"))))
              .toArray(Value[]::new));
    }

    private <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
