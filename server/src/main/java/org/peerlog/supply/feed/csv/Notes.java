package org.peerlog.supply.feed.csv;

import java.util.ArrayList;
import java.util.List;
import org.peerlog.client.LoadReport.Note;

/** The first few messages about lines of files, and how many more there are. */
public final class Notes {
  private static final int MOST_KEPT = 20;
  private static final int LONGEST_MESSAGE = 2_000;

  private final List<Note> first = new ArrayList<>();
  private long more;
  private int adviceLines;

  /**
   * @param line 0 if the message is about the whole file
   */
  public void add(String file, long line, String message) {
    if (first.size() < MOST_KEPT) {
      int length = Math.min(message.length(), LONGEST_MESSAGE);
      first.add(new Note(file, line, message.substring(0, length)));
    } else {
      more++;
    }
  }

  /** Adds notes that are of use only if none is left out or shortened, and then their advice. */
  void addWhole(List<Note> notes, List<String> advice) {
    first.addAll(notes);
    advice.forEach(line -> first.add(new Note("", 0, line)));
    adviceLines += advice.size();
  }

  /** Without the lines of advice. */
  public long count() {
    return first.size() - adviceLines + more;
  }

  public List<Note> first() {
    return first;
  }

  public long more() {
    return more;
  }
}
