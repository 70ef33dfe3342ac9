package org.peerlog.datalog.engine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.engine.wire.Batch;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.plan.Continuation;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * The supplier b answers truly about its own gearbox, and sends random frames about everything
 * else: answers, continued answers, completions, and calls and offers to honest makers. Only b
 * leads to d's valve, which is recalled in two days, and whose spring has no certificate.
 */
class ForgingSupplierTest {
  private static final int SEEDS = Integer.getInteger("seeds", 40);
  private static final int LIAR = 2;
  private static final List<String> PARTS = List.of("seal", "spring", "pump", "valve", "ore");
  private static final Row DOSSIER = Row.of(Forms.goodDossier("AS9100").toArray(Value[]::new));

  @Test
  void noFramesMakeAnAuditGreen() {
    forEachSeed(
        audit -> {
          List<String> findings = named(audit, row -> !row.get(2).equals("certified"));
          assertThat(named(audit, row -> row.get(2).equals("certified")))
              .doesNotContain("spring c");
          assertThat(findings).containsAnyOf("gearbox b", "valve d", "spring c", "wing a");
        },
        "upstream",
        "part",
        "wing");
  }

  @Test
  void noFramesHideAComingRecall() {
    forEachSeed(
        due -> {
          if (due.missing().isEmpty()) {
            assertThat(named(due, _ -> true)).containsAnyOf("gearbox b", "valve d");
          }
        },
        "expiring",
        "part",
        "wing",
        "days",
        "3");
  }

  @Test
  void noFramesChangeWhatAnHonestMakersBillNeeds() {
    forEachSeed(
        totals -> {
          if (totals.missing().isEmpty() && named(totals, _ -> true).contains("valve d")) {
            assertThat(totals.rows()).contains(List.of("spring", "c", "3"));
          }
        },
        "quantities",
        "part",
        "wing");
  }

  @Test
  void noFramesPassOrHideAnHonestMembersAssembly() {
    forEachSeed(
        users -> {
          assertThat(users.rows()).allMatch(row -> row.get(5).equals("finding"));
          if (users.missing().isEmpty()) {
            assertThat(named(users, _ -> true)).contains("spring c", "valve d", "wing a");
          }
        },
        "where-used",
        "part",
        "ore",
        "maker",
        "c");
  }

  private static void forEachSeed(Consumer<Forms.Result> check, String form, String... parameters) {
    int complete = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Forms.Result result = new Supplier(seed).forms.ask(form, parameters);
      assertThat(result).as("seed %d: %s", seed, result).satisfies(check);
      complete += result.missing().isEmpty() ? 1 : 0;
    }
    assertThat(complete).as("complete answers").isGreaterThan(SEEDS / 5);
  }

  private static List<String> named(Forms.Result result, Predicate<List<String>> which) {
    return result.rows().stream().filter(which).map(row -> row.get(0) + " " + row.get(1)).toList();
  }

  private static String maker(String part, String lines) {
    return StandardRules.text()
        + ".export catalogue to a."
        + "part(%1$s). certificate(%1$s, \"AS9100\", 2030-01-01, 2020-01-01).\n".formatted(part)
        + lines;
  }

  private static final class Supplier {
    final Forms forms =
        new Forms(
            maker("wing", "bom(wing, gearbox, b, 1). bom(wing, pump, c, 1). sharer(c). sharer(d)."),
            maker("gearbox", "bom(gearbox, valve, d, 1)."),
            maker("pump", "raw(pump). part(spring). bom(spring, ore, c, 1). raw(ore)."),
            maker(
                "valve",
                "bom(valve, spring, c, 3). status(valve, recalled) :- today > 2027-01-05."));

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
        switch (random.nextInt(4)) {
          case 0 -> replyToOrigin(edited, report);
          case 1 -> callAnother(edited, report);
          default -> misuseContinuation(edited, report);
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
      toOrigin(edited, report, lie);
    }

    /** The lies about an audit's second call, which travels to each part's maker by way of b. */
    private void misuseContinuation(Forgeries.Report edited, Message.Report report) {
      List<Forgeries.Call> travelling =
          calls.stream()
              .filter(each -> each.callee() == 1 && each.address().continuation() != null)
              .toList();
      if (travelling.isEmpty()) {
        return;
      }
      Forgeries.Call call = pick(travelling);
      ReturnAddress to = call.address();
      Continuation next = requireNonNull(to.continuation());
      if (next.width() != 2) {
        return;
      }
      int maker = random.nextInt(2, 4);
      List<Value> part = List.of(Value.of(pick(PARTS)), Value.of(maker == 2 ? "c" : "d"));
      Row plain = Row.of(part.toArray(Value[]::new));
      List<Row> forged = List.of(plain.concat(DOSSIER));
      BiConsumer<CallHeader, List<Row>> offer =
          (header, rows) ->
              send(
                  edited,
                  report,
                  maker,
                  forge.batch(
                      it -> rows.forEach(row -> it.call(header, 1, maker, call.tag(), row))));
      switch (random.nextInt(9)) {
        case 0 ->
            toOrigin(edited, report, it -> forged.forEach(row -> call.answerContinued(it, row)));
        case 1 -> offer.accept(forge.echo(call, 9), forged);
        case 2 -> toOrigin(edited, report, it -> it.answer(to.inbox(), call.tag(), plain));
        case 3 -> {
          var altered =
              new ReturnAddress(
                  to.node(),
                  to.peer(),
                  to.inbox(),
                  random.nextBoolean() ? LongList.of(7) : to.negated(),
                  to.traced(),
                  random.nextBoolean(),
                  random.nextBoolean() ? Forgeries.negationOf(next) : next);
          offer.accept(forge.header(CallHeader.Kind.OFFER, next.goal(), altered), List.of(plain));
        }
        // The origin then does not wait for what b has sent to c and d.
        case 4, 5 -> edited.produced.removeIf(each -> each.node() >= 4 && random.nextBoolean());
        default ->
            offer.accept(forge.header(CallHeader.Kind.OFFER, next.goal(), to), List.of(plain));
      }
    }

    private void toOrigin(Forgeries.Report edited, Message.Report report, Consumer<Batch> lie) {
      if (edited.produced.stream().noneMatch(each -> each.node() == 0)) {
        edited.produced.add(new Message.Produced(report.site() + nextId++, 0, 0, 0));
      }
      byte[] truth = edited.batch;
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
      send(edited, report, callee, batch);
    }

    private void send(Forgeries.Report edited, Message.Report report, int callee, byte[] batch) {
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
              .filter(
                  each ->
                      !each.header()
                          .goal()
                          .relation()
                          .matches("component|evidence|form__(dossier|outlook|bill)"))
              .filter(each -> each.address().inbox() == call.address().inbox())
              .map(Forgeries.Call::tag)
              .toList();
      return known.isEmpty() || random.nextInt(10) == 0 ? call.guessedTag() : pick(known);
    }

    private Row answerTo(Goal goal) {
      if (goal.relation().equals("form__is_dated") && goal.answerWidth() == 1) {
        return Row.of(Value.of(0));
      }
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
