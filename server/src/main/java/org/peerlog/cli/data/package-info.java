/** Commands for an owner: rules, CSV files and CycloneDX bills of materials. */
package org.peerlog.cli.data;
