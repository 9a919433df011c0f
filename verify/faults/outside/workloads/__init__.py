"""What the lanes do, one kind of work to a module. They only record; judge decides."""
