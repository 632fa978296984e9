# Which servers are slow
