package org.peerlog.server.admission;

import it.unimi.dsi.fastutil.objects.Object2DoubleOpenHashMap;
import java.util.Collection;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.fairness.Asker;

/**
 * The token, if any, that has had nearly all of an origin's recent answers. Its queries may cost
 * the origin too little to show in the {@link Holdings}, and still fill a keeper, which can't tell
 * the origin's tokens apart.
 *
 * <p>Invariant: only a few queries at a time pass as its bystanders, whoever asks them.
 */
final class MainToken {
  private static final double LEAST_SHARE = 0.9;

  /** In the last few seconds. A token with fewer fills no node with cheap queries. */
  private static final int LEAST_ENDED = 100;

  private static final int MOST_BYSTANDERS = 4;

  private @Nullable Asker token;

  /** The other tokens' queries that have a place, or wait for one. */
  private int bystanders;

  void review(Collection<Account> accounts) {
    var ended = new Object2DoubleOpenHashMap<Asker>();
    double ofAll = 0;
    for (Account account : accounts) {
      if (!account.isForeign()) {
        ended.addTo(account.asker, account.cost.ended);
        ofAll += account.cost.ended;
      }
    }
    token = null;
    for (var each : ended.object2DoubleEntrySet()) {
      if (each.getDoubleValue() >= Math.max(LEAST_ENDED, LEAST_SHARE * ofAll)) {
        token = each.getKey();
      }
    }
    bystanders = 0;
    accounts.forEach(account -> change(account, account.cost.open + account.waiting));
  }

  void change(Account account, int queries) {
    bystanders += isBystander(account) ? queries : 0;
  }

  boolean hasRoomBeside(Account account) {
    return isBystander(account) && bystanders < MOST_BYSTANDERS;
  }

  private boolean isBystander(Account account) {
    return token != null && !account.isForeign() && !account.asker.equals(token);
  }
}
