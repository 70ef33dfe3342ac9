# Raw lines for holding calls back
