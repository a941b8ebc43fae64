# Evicting by what will be used
