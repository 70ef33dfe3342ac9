package org.peerlog.supply.install;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toSet;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.language.parser.Statement;

/** A program as its statements, so that layout, comments and line ends make no difference. */
public final class ProgramText {
  /** Newest first. */
  private static final List<ProgramText> RELEASES =
      StandardRules.releases().stream().map(ProgramText::new).toList();

  private final String source;
  private final List<Statement> statements;
  private final Set<String> keys;

  public ProgramText(String source) {
    this.source = source;
    statements = Statement.in(source);
    keys = statements.stream().map(Statement::key).collect(toSet());
  }

  public static ProgramText newestRelease() {
    return RELEASES.getFirst();
  }

  public String source() {
    return source;
  }

  public List<Statement> statements() {
    return statements;
  }

  public boolean has(Statement statement) {
    return keys.contains(statement.key());
  }

  /** Whether the two have the same statements, exports included. */
  public boolean saysTheSameAs(ProgramText other) {
    return keys.equals(other.keys);
  }

  /** Those of its statements that the other lacks, but for exports, which count by their effect. */
  public Stream<Statement> notIn(ProgramText other) {
    return statements.stream()
        .filter(each -> each.kind() != Statement.Kind.EXPORT && !other.has(each));
  }

  /** The release of the standard rules from which it differs least. */
  public ProgramText nearestRelease() {
    return Collections.min(
        RELEASES, comparingLong(each -> each.notIn(this).count() + notIn(each).count()));
  }

  /** Whether it has at least half of some release's statements. */
  public boolean isBuiltOnStandardRules() {
    ProgramText base = nearestRelease();
    return 2 * base.notIn(this).count() <= base.statements.size();
  }

  /** The text, with each statement replaced. */
  public String rewritten(Function<Statement, String> replacement) {
    var text = new StringBuilder();
    int end = 0;
    for (Statement each : statements) {
      text.append(source, end, each.start()).append(replacement.apply(each));
      end = each.start() + each.text().length();
    }
    return text.append(source.substring(end)).toString();
  }
}
