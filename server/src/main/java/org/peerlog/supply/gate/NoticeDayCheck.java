package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.NOTICE;

import java.time.LocalDate;
import java.util.List;
import org.peerlog.client.Check;
import org.peerlog.datalog.value.Date;
import org.peerlog.peer.store.load.RowCursor;

/** Refuses a notice whose day is as far off as no revocation's may be, and warns of a later day. */
final class NoticeDayCheck implements GateCheck {
  @Override
  public Check name() {
    return Check.REVOCATIONS;
  }

  @Override
  public List<String> tables() {
    return List.of(NOTICE);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    Date latest =
        Date.of(
            LocalDate.ofEpochDay(write.today.epochDay())
                .plusYears(RevocationCheck.MOST_YEARS_AHEAD));
    for (RowCursor rows = write.staged.added(NOTICE); rows.next(); ) {
      if (rows.row()[5] instanceof Date day && day.compareTo(write.today) > 0) {
        String message = "the notice %s counts only from %s on".formatted(rows.row()[0], day);
        if (day.compareTo(latest) > 0) {
          notes.problem(
              rows, message + ", which can't be meant; write the day on which it was issued");
        } else {
          notes.warning(rows, message);
        }
      }
    }
  }
}
