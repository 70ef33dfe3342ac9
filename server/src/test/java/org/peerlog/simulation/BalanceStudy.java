package org.peerlog.simulation;

import org.peerlog.simulation.LoadedCluster.Conditions;

/**
 * Prints the figures in journal/balancing-copies.md. The arguments are a seed, the conditions,
 * whether nodes balance, and then loads as shares of the capacity, or "takeover".
 */
final class BalanceStudy {
  private BalanceStudy() {}

  public static void main(String[] arguments) {
    var scenarios =
        new LoadScenarios(Long.parseLong(arguments[0]), 100, 200, Conditions.valueOf(arguments[1]));
    boolean balances = Boolean.parseBoolean(arguments[2]);
    for (int i = 3; i < arguments.length; i++) {
      LoadScenarios.Outcome outcome =
          arguments[i].equals("takeover")
              ? scenarios.takeover(0.7, balances)
              : scenarios.unequalMachines(Double.parseDouble(arguments[i]), balances);
      System.out.println(arguments[i] + ": " + outcome);
    }
  }
}
