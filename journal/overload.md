# Overload: booking, one order, or seniority
