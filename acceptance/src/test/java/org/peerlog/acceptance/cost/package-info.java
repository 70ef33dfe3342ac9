/** Holds the cost of the main operations to recorded counts. Start with {@code CostIT}. */
package org.peerlog.acceptance.cost;
