package org.peerlog.simulation;

import java.util.Arrays;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.Heights;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.engine.wire.VisitReply;
import org.peerlog.simulation.workload.Dice;

/**
 * Some nodes give and teach false {@link Heights}, and are honest in all else. That must change no
 * verdict, so the judge is not told of it.
 */
final class HeightLies {
  private static final int MOST_HEIGHT = 12;

  private final Codec codec = new Codec();
  private final Dice dice;
  private final int stride;

  HeightLies(Dice dice) {
    this.dice = dice;
    stride = dice.pick(1, 3, 10);
  }

  byte[] onSend(int from, byte[] frame) {
    if (from % stride != 0) {
      return frame;
    }
    return switch (Codec.decode(frame)) {
      case Visit visit when visit.lessons() instanceof int[] lessons -> {
        Arrays.setAll(lessons, i -> Heights.lesson(Heights.keyIn(lessons[i]), drawCode()));
        yield codec.encode(visit);
      }
      case VisitReply reply -> {
        byte[] codes = reply.heights();
        for (int i = 0; i < codes.length; i++) {
          codes[i] = (byte) drawCode();
        }
        yield codec.encode(reply);
      }
      default -> frame;
    };
  }

  private int drawCode() {
    return Heights.codeOf(dice.below(MOST_HEIGHT), dice.chance(0.2));
  }
}
