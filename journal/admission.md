# Admission
