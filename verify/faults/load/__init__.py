"""Real clients under load. They record what they send and get back, and judge none of it."""
