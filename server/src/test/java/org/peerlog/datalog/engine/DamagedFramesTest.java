package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.HexFormat;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What {@link MessageFuzzer} has found, and a sweep that outlives changes to the encoding. After
 * such a change, undo each fix to see that its edits still reach it.
 */
class DamagedFramesTest {
  private static final byte OVERWRITE = 6;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "no damage, ''",
    "one return address both traced and untraced, 460196462b",
    "a return address that leads back to no table, 04063e01030406420101",
    "a return address that leads back to a table of another width, 0406430102",
    "a return address that leads back to a binding never sent, 4612000003f6887b1001250000",
    "a proof of a goal with a column that nobody wants, 1006450101",
  })
  void aDamagedQueryHarmsNothingElse(String finding, String edits) {
    MessageFuzzer.fuzzerTestOneInput(HexFormat.of().parseHex(edits));
  }

  @Test
  @Tag("long")
  void noOneByteOfTheFirstFramesCanReachABug() {
    for (byte frame = 0; frame < 8; frame++) {
      for (byte place = 0; place < 80; place++) {
        for (byte value : new byte[] {0, 1, 7}) {
          byte[] edit = {frame, OVERWRITE, place, 1, value};
          assertThatCode(() -> MessageFuzzer.fuzzerTestOneInput(edit))
              .as(HexFormat.of().formatHex(edit))
              .doesNotThrowAnyException();
        }
      }
    }
  }
}
