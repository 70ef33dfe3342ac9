package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.datalog.engine.Forms.RULES;
import static org.peerlog.datalog.engine.Forms.assembly;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.datalog.engine.WalkEntries.Entry;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.RecordEntry;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * The supplier b alters its reply to a visit. Only b leads to d's valve, whose spring from c has no
 * certificate. The valve's dossier may be sparse, so that the origin asks for its lines.
 */
class ForgedDossierTest {
  private static final Row PASSING = Row.of(Forms.goodDossier("AS9100").toArray(Value[]::new));
  private static final List<Entry> OTHERS_PARTS =
      List.of(
          new Entry(0, 3, Row.of(Value.of("valve")), Row.EMPTY),
          new Entry(0, 2, Row.of(Value.of("spring")), Row.EMPTY));

  private int alteredReplies;

  static Stream<Arguments> audits() {
    return Stream.of(
            "upstream part wing",
            "expiring part wing days 9",
            "quantities part wing",
            "portfolio",
            "where-used part spring maker c")
        .flatMap(form -> Stream.of(Arguments.of(form, false), Arguments.of(form, true)));
  }

  @ParameterizedTest
  @MethodSource("audits")
  void dossiersThatASupplierGivesForOthersPartsChangeNothing(String form, boolean isSparse) {
    Forms.Result honest = ask(form, isSparse, entries -> entries);
    for (int more : new int[] {0, WalkEntry.CALLED, WalkEntry.CALLED | WalkEntry.KEPT}) {
      Forms.Result forged =
          ask(
              form,
              isSparse,
              entries -> {
                List<Entry> all = new ArrayList<>(entries);
                OTHERS_PARTS.forEach(
                    part -> all.addFirst(part.with(WalkEntry.ANSWERED | more, PASSING)));
                return all;
              });
      assertThat(forged.missing()).isEmpty();
      assertThat(forged.rows()).containsExactlyInAnyOrderElementsOf(honest.rows());
    }
  }

  @ParameterizedTest
  @MethodSource("audits")
  void aPartThatASupplierListsButKeepsOutOfTheWalkIsNoticed(String form, boolean isSparse) {
    Forms.Result result =
        ask(form, isSparse, entries -> entries.stream().filter(each -> each.peer() == 1).toList());
    assertThat(result.rows().toString()).containsPattern("valve from d(, which| was not reached)");
  }

  @ParameterizedTest
  @MethodSource("audits")
  void aRecordThatASupplierGivesForAnothersPartIsNotTaken(String form, boolean isSparse) {
    Forms.Result honest = askInVisits(form, isSparse, records -> records);
    var isFirst = new AtomicBoolean(true);
    Row passing = new ByteWriter(64).putRow(PASSING).asRow();
    var valve =
        new RecordEntries.Entry(RecordEntry.CALLED | RecordEntry.ANSWERED, 1, passing, List.of());

    Forms.Result forged =
        askInVisits(
            form,
            isSparse,
            records -> isFirst.getAndSet(false) ? List.of(records.getFirst(), valve) : records);

    assertThat(forged.missing()).isEmpty();
    assertThat(forged.rows()).containsExactlyInAnyOrderElementsOf(honest.rows());
  }

  @ParameterizedTest
  @MethodSource("audits")
  void aLineWhoseCallIsLeftOutOfItsRecordIsNoticed(String form, boolean isSparse) {
    Forms.Result result =
        askInVisits(
            form,
            isSparse,
            records ->
                records.stream()
                    .map(
                        it ->
                            new RecordEntries.Entry(
                                it.flags(), it.place(), it.answers(), List.of()))
                    .toList());
    assertThat(result.rows().toString()).containsPattern("valve from d(, which| was not reached)");
  }

  private Forms.Result askInVisits(
      String form, boolean isSparse, UnaryOperator<List<RecordEntries.Entry>> lie) {
    Forms forms = consortium(isSparse);
    forms.peers.tamper(
        RecordEntries.editing(
            1,
            records -> {
              alteredReplies++;
              return lie.apply(records);
            }));
    return ask(forms, form);
  }

  /** With the entries of reports, as between nodes of an older release. */
  private Forms.Result ask(String form, boolean isSparse, UnaryOperator<List<Entry>> lie) {
    Forms forms = consortium(isSparse);
    forms.peers.withoutVisits().tamper(message -> altered(message, lie));
    return ask(forms, form);
  }

  private static Forms consortium(boolean isSparse) {
    String valve = assembly("valve", "spring", "c");
    return new Forms(
        assembly("wing", "gearbox", "b"),
        assembly("gearbox", "valve", "d"),
        RULES + "part(spring). raw(spring).",
        isSparse
            ? valve.replace("source, component,", "source,") + ".export component to a."
            : valve);
  }

  private Forms.Result ask(Forms forms, String form) {
    alteredReplies = 0;
    List<String> words = List.of(form.split(" ", -1));
    Forms.Result result =
        forms.ask(words.getFirst(), words.stream().skip(1).toArray(String[]::new));
    assertThat(alteredReplies).isPositive();
    return result;
  }

  private Message altered(Message message, UnaryOperator<List<Entry>> lie) {
    if (!(message instanceof Message.Report report
        && report.peers().stream().anyMatch(each -> each.peer() == 1))) {
      return message;
    }
    var edited = Forgeries.Report.copyOf(report);
    alteredReplies += edited.visited.size();
    edited.visited.replaceAll(
        each ->
            new Message.Visited(
                each.addressDigest(),
                each.tag(),
                WalkEntries.write(lie.apply(WalkEntries.read(each.entries())))));
    return edited.build(report, report.site(), report.sequence());
  }
}
