package org.peerlog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.release.Release;

/** The steps of an upgrade depend on the wire version, and are written down in one place. */
class UpgradeDocumentsTest {
  private static final Path ROOT = Path.of("..");

  @Test
  void theOtherDocumentsPointToTheSteps() {
    assertThat(ROOT.resolve("docs/operations.md")).content().contains("\n## Upgrading\n");
    for (String name : new String[] {"command-line.md", "limits.md", "membership.md"}) {
      assertThat(ROOT.resolve("docs").resolve(name)).content().contains("operations.md#upgrading");
    }
  }

  @Test
  void theBuildAndTheProgramHaveOneVersionNumber() {
    assertThat(ROOT.resolve("pom.xml"))
        .content()
        .contains("\n  <version>" + Release.CURRENT.name() + "</version>\n");
  }

  @Test
  void theChangelogNamesTheWireVersionInUse() {
    assertThat(ROOT.resolve("CHANGELOG.md"))
        .content()
        .containsPattern(
            "Wire:\\*\\* (the )?version (is )?" + Release.CURRENT.wire().newest() + "\\b");
  }
}
