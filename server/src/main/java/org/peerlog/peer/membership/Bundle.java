package org.peerlog.peer.membership;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.trust.TrustException;

/**
 * Several public text files that travel as one. It adds no trust: each is signed by itself.
 *
 * @param files their texts by their names, in order
 */
public record Bundle(SequencedMap<String, String> files) {
  private static final String SEPARATOR = "\n=== ";
  private static final String END = "end";

  public enum Kind {
    /** From an owner to the administrator: the nodes' requests, and the placement. */
    APPLICATION("peerlog-application 1", "an application, which is for `peerlog authority admit`"),
    /** From the administrator to the nodes: ca.pem, the directory, and their certificates. */
    WELCOME("peerlog-welcome 1", "the administrator's reply, which is for the nodes");

    private final String heading;
    private final String description;

    Kind(String heading, String description) {
      this.heading = heading;
      this.description = description;
    }
  }

  public static boolean isOne(Path file) {
    return asSent(TextFiles.read(file)).matches("(?s)peerlog-(application|welcome) .*");
  }

  public static Bundle read(Kind kind, Path file) {
    return TextFiles.parse(file, text -> parse(kind, text));
  }

  private static Bundle parse(Kind kind, String text) {
    String[] parts = asSent(text).split(SEPARATOR, -1);
    for (Kind other : Kind.values()) {
      if (other != kind && parts[0].equals(other.heading)) {
        throw new TrustException("this is " + other.description);
      }
    }
    if (!parts[0].equals(kind.heading) || !parts[parts.length - 1].equals(END)) {
      throw new TrustException("this is cut short, or is not " + kind.description);
    }
    var files = new LinkedHashMap<String, String>();
    for (int i = 1; i < parts.length - 1; i++) {
      String[] nameAndText = (parts[i] + "\n").split("\n", 2);
      files.put(nameAndText[0], nameAndText[1]);
    }
    return new Bundle(files);
  }

  /** Mail programs and editors change the ends of lines, and may add a byte order mark. */
  private static String asSent(String text) {
    return text.replace("\uFEFF", "").replace("\r\n", "\n").strip();
  }

  String text(Kind kind) {
    var text = new StringBuilder(kind.heading);
    files.forEach((name, file) -> text.append(SEPARATOR + name + "\n" + file.stripTrailing()));
    return text + SEPARATOR + END + "\n";
  }
}
