package org.peerlog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Whatever points at a page, or at a heading in one, finds it. */
class DocumentLinksTest {
  private static final Path ROOT = Path.of("..");
  private static final Set<String> GENERATED =
      Set.of("target", "build", "node_modules", "demo-cluster", "venv");
  private static final Pattern LINK =
      Pattern.compile("]\\((?<file>[^#:)\\s]*)(#(?<anchor>[^)\\s]+))?\\)");
  private static final Pattern CODE = Pattern.compile("(?s)```.*?```|`[^`\n]*`");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");
  private static final Pattern PAGE_NAME =
      Pattern.compile("\\b(docs|journal|acceptance|bench)/[\\w/-]+\\.md\\b");

  @Test
  void everyLinkInADocumentLeadsToAFileAndAHeading() throws IOException {
    List<Path> pages = filesUnder(ROOT, ".*\\.md");
    assertThat(pages).contains(ROOT.resolve("README.md"), ROOT.resolve("docs/tutorial.md"));
    List<String> broken = new ArrayList<>();
    for (Path page : pages) {
      String prose = CODE.matcher(Files.readString(page)).replaceAll("");
      for (MatchResult link : LINK.matcher(prose).results().toList()) {
        Path target = link.group("file").isEmpty() ? page : page.resolveSibling(link.group("file"));
        String anchor = link.group("anchor");
        if (!Files.exists(target) || (anchor != null && !anchorsOf(target).contains(anchor))) {
          broken.add(page + ": " + link.group());
        }
      }
    }
    assertThat(broken).isEmpty();
  }

  @Test
  void everyPageThatAMessageOrACommentNamesExists() throws IOException {
    List<Path> sources = filesUnder(ROOT, ".*\\.(java|py|js|g4|dl|service|yml)|openapi\\.json");
    sources.addAll(filesUnder(ROOT.resolve("tools"), "[^.]*"));
    assertThat(sources).contains(ROOT.resolve("tools/known-bugs"));
    List<String> broken = new ArrayList<>();
    for (Path source : sources) {
      PAGE_NAME
          .matcher(Files.readString(source))
          .results()
          .filter(name -> !Files.exists(ROOT.resolve(name.group())))
          .forEach(name -> broken.add(source + ": " + name.group()));
    }
    assertThat(broken).isEmpty();
  }

  /** As GitHub makes them. */
  private static List<String> anchorsOf(Path page) throws IOException {
    return HEADING
        .matcher(Files.readString(page))
        .results()
        .map(heading -> heading.group(1).toLowerCase(Locale.ROOT))
        .map(title -> title.replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static List<Path> filesUnder(Path folder, String namePattern) throws IOException {
    List<Path> found = new ArrayList<>();
    try (var entries = Files.newDirectoryStream(folder)) {
      for (Path entry : entries) {
        String name = entry.getFileName().toString();
        if (name.startsWith(".") || GENERATED.contains(name)) {
          continue;
        }
        if (Files.isDirectory(entry)) {
          found.addAll(filesUnder(entry, namePattern));
        } else if (name.matches(namePattern)) {
          found.add(entry);
        }
      }
    }
    return found;
  }
}
