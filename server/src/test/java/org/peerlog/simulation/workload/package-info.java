/** Seeded rules, facts and queries. Start at {@link org.peerlog.simulation.workload.Workload}. */
package org.peerlog.simulation.workload;
