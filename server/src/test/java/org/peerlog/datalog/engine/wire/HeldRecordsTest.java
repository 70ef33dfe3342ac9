package org.peerlog.datalog.engine.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

class HeldRecordsTest {
  private static final Row BOLT = Row.of(Value.of("bolt"));

  private record Held(int peer, Row binding, int tag) {}

  @Test
  void namesOfAnyLengthArriveAsTheyWereAddedAndGarbledOnesAreAtWorstMalformed() {
    var random = new SplittableRandom(1);
    int refused = 0;
    for (int trial = 0; trial < 2000; trial++) {
      var held = new HeldRecords();
      List<Held> added = new ArrayList<>();
      for (int left = random.nextInt(1, 100), peer = 0; left > 0; left--) {
        peer = random.nextInt(40) == 0 ? random.nextInt(400) : peer;
        String prefix = "x".repeat(random.nextBoolean() ? 3 : random.nextInt(200));
        Row binding = Row.of(Value.of(prefix + random.nextInt(20)));
        var token = new RecordToken(random.nextLong(), random.nextLong());
        held.add(peer, binding, token);
        added.add(new Held(peer, binding, token.tag()));
      }
      byte[] bytes = held.encode();
      assertThat(read(bytes)).isEqualTo(added);

      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        read(bytes).forEach(each -> each.binding.checkWidth(1));
      } catch (MalformedException _) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void aChangedRecordThatKeepsItsTagSpoilsTheWholeReply() {
    var held = new HeldRecords();
    var honest = new Confirmations.Builder();
    var changed = new Confirmations.Builder();
    for (int i = 0; i < 20; i++) {
      held.add(1, BOLT, new RecordToken(i, i));
      if (i % 3 == 0) {
        honest.addOther();
        changed.addOther();
      } else {
        honest.addSame(new RecordToken(i, i));
        changed.addSame(new RecordToken(i == 7 ? -1 : i, i));
      }
    }

    assertThat(held.confirmedBy(sent(honest)).stream())
        .containsExactly(1, 2, 4, 5, 7, 8, 10, 11, 13, 14, 16, 17, 19);
    assertThat(held.confirmedBy(sent(changed)).stream()).isEmpty();
  }

  @Test
  void aReplyCannotConfirmMoreThanWasHeld() {
    var held = new HeldRecords();
    held.add(1, BOLT, new RecordToken(1, 1));
    var reply = new Confirmations.Builder();
    reply.addSame(new RecordToken(1, 1));
    reply.addSame(new RecordToken(0, 0));

    assertThatThrownBy(() -> held.confirmedBy(sent(reply))).isInstanceOf(MalformedException.class);
  }

  private static Confirmations sent(Confirmations.Builder findings) {
    var out = new ByteWriter(0);
    findings.build(1, List.of()).writeTo(out);
    return Confirmations.readFrom(new ByteReader(out.toArray()));
  }

  private static List<Held> read(byte[] bytes) {
    List<Held> all = new ArrayList<>();
    for (var cursor = new HeldRecords.Cursor(bytes, 1); cursor.hasMore(); ) {
      for (int i = 0, size = cursor.nextGroup(); i < size; i++) {
        all.add(new Held(cursor.peer(), cursor.bindings()[i].copy(), cursor.tag(i)));
      }
    }
    return all;
  }
}
