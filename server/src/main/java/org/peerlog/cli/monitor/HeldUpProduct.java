package org.peerlog.cli.monitor;

import java.util.List;
import org.peerlog.client.Answer;
import org.peerlog.supply.form.Findings;

/**
 * A product that needs a member that is out of reach, as its row of results says.
 *
 * @param result {@code fail} if it has a finding that stands, and otherwise {@code unknown}
 * @param waitingFor the members' names, with commas between
 */
record HeldUpProduct(String product, String result, String waitingFor) {
  static List<HeldUpProduct> in(Answer products) {
    int result = products.columns().indexOf("Result");
    int waitingFor = products.columns().indexOf(Findings.WAITING_FOR);
    return products.rows().stream()
        .map(
            row ->
                new HeldUpProduct(
                    row.getFirst().toString(),
                    row.get(result).toString(),
                    row.get(waitingFor).toString()))
        .filter(each -> !each.product.isEmpty() && !each.waitingFor.isEmpty())
        .toList();
  }

  String line() {
    String soFar = result.equals("fail") ? "fails already" : "has no result";
    return "%s %s, and waits for %s".formatted(product, soFar, waitingFor);
  }
}
