package org.peerlog.datalog.language;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.language.error.Diagnostic;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.language.error.Span;

/** Keeps docs/language.md true: its examples parse, and its error messages are the real ones. */
class ReferenceTest {
  private static final Pattern EXAMPLE =
      Pattern.compile("```prolog(?<refused> refused)?\n(?<text>[^`]*)```(\n\n> (?<error>.*))?");

  @Test
  void everyExampleDoesWhatThePageSays() throws IOException {
    List<MatchResult> examples =
        EXAMPLE.matcher(Files.readString(Path.of("../docs/language.md"))).results().toList();
    assertThat(examples).hasSizeGreaterThan(10);
    Program first = Program.parse(examples.getFirst().group("text"));
    for (MatchResult example : examples) {
      String text = example.group("text");
      if (example.group("refused") != null) {
        Diagnostic refusal =
            assertThrows(InvalidException.class, () -> Program.parse(text)).diagnostic();
        Span span = requireNonNull(refusal.span());
        assertThat(
                "line %d, column %d: %s".formatted(span.line(), span.column(), refusal.message()))
            .isEqualTo(example.group("error"));
      } else if (text.contains("?-")) {
        assertThat(Query.parse(text, first).columns()).isNotEmpty();
      } else {
        assertThat(Program.parse(text).relations()).isNotEmpty();
      }
    }
  }
}
