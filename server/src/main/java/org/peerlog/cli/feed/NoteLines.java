package org.peerlog.cli.feed;

import java.util.List;
import org.peerlog.cli.output.Screen;
import org.peerlog.client.LoadReport.Note;
import org.peerlog.supply.feed.csv.Notes;

/** Prints notes as a compiler would: the file, the line and the message. */
final class NoteLines {
  static final String WARNING = "warning: ";

  private NoteLines() {}

  static void print(Notes notes, String kind) {
    print(notes.first(), notes.more(), kind);
  }

  static void print(List<Note> first, long more, String kind) {
    for (Note note : first) {
      String line = note.line() > 0 ? ":" + note.line() : "";
      String place = note.source().isEmpty() ? "" : note.source() + line + ": ";
      Screen.note(Screen.harmless(place + kind + note.message()));
    }
    if (more > 0) {
      Screen.note("and %s.".formatted(Screen.count(more, "other")));
    }
  }
}
