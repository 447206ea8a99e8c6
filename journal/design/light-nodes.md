# Light nodes
